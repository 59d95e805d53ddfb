"""What the scripts of this folder share: five monitors, and one of the programs beside them."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, instant, say  # noqa: E402, F401
from harness.setups.programs import ProgramRun, under_gap  # noqa: E402, F401

HERE = Path(__file__).resolve().parent


def run_of(rules: str, *sources: str) -> ProgramRun:
    return ProgramRun(rules, *(str(HERE / name) for name in sources))


def of_rule(reports, rule):
    return [report for report in reports if report["rule"] == rule]
