#!/usr/bin/env python3
"""A rule with a misspelt class holds for ever, or reports correct flows (docs/promises.md, 1 and 2).

Each such rule must report nothing false, and have a gap that names the class. Its other alternatives must work. Right
names must have no gap, though nothing of their class is ever sent. A second service then brings more classes and exits:
from then on, their absence decides verdicts. CONTROL=1 spells every name right.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.java import javac
from harness.script import CONTROL, wait_for
from harness.setups.programs import SOURCES, ProgramRun, libraries

WHEN = "when Dock sends Release(k: k)"
ACK = "Payment sends Ack(k: k)"
# Each rule's text, its misspelling and the right name, and what it must report with the misspelling.
MISSPELT = {
    "never": ("never any sends NAME", "Refnud", "Refund", []),
    "trigger": (
        f"when Dock sends NAME(k: k) must be preceded by {ACK} within 2s",
        "Relaese",
        "Release",
        [],
    ),
    "before": (f"{WHEN} must be preceded by any sends NAME(k: k) within 2s", "Akc", "Ack", []),
    "cause": (f"{WHEN} must be caused by any sends NAME(k: k) within 2s", "Akc", "Ack", []),
    "after": (
        f"{WHEN} must be followed by any receives NAME(k: k) within 1s",
        "Relaese",
        "Release",
        [],
    ),
    "not-before": (
        f"{WHEN} must not be preceded by any sends NAME(k: k) within 2s",
        "Refnud",
        "Refund",
        [],
    ),
    "not-after": (
        f"{WHEN} must not be followed by any sends NAME(k: k) within 1s",
        "Refnud",
        "Refund",
        [],
    ),
    "unless": (
        f"{WHEN} must not be preceded by any sends Pay(k: k) unless any sends NAME(k: k) between within 2s",
        "Akc",
        "Ack",
        [],
    ),
    "kind": (
        f"{WHEN} must be preceded by NAME sends Ack(k: k) within 2s",
        "Paymnet",
        "Payment",
        [],
    ),
    "through": (
        f"{WHEN} must be preceded by any sends Pay(k: k) through NAME within 2s",
        "Paymnet",
        "Payment",
        [],
    ),
    "declared": (
        f"{WHEN} must be preceded by Till sends Ack(k: k) within 2s",
        "Paymnet",
        "Payment",
        [],
    ),
    "either": ('never any sends NAME or any sends Release(k: "bad")', "Refnud", "Refund", [None]),
}
RIGHT = f"""
rule paid {{ {WHEN} must be preceded by {ACK} within 2s }}
rule unsent {{ never any sends Refund or any sends Plug or any sends UUID or dead letter Terminated }}
rule some-ack {{ {WHEN} must be preceded by any sends Akc(k: k) or Dock receives Ack(k: k) within 2s }}
"""
LATER = f"""
rule seized {{ never any sends Seize }}
rule cleared {{ {WHEN} must be preceded by any sends Waybill(k: k) within 2s }}
"""
STAMPED = f"rule stamped {{ {WHEN} must be preceded by any sends Stamp(k: k) within 2s }}"


def rules() -> str:
    at = 2 if CONTROL else 1
    own = (f"rule {name} {{ {it[0].replace('NAME', it[at])} }}" for name, it in MISSPELT.items())
    return "\n".join([f"actor Till = class {MISSPELT['declared'][at]}", *own, RIGHT, LATER])


def reported(rule: str) -> list[object]:
    return [it["bindings"].get("k") for it in reports if it["rule"] == rule]


def reasons(rule: str) -> str:
    return " ".join(
        it["reason"] for it in gaps if rule in it["rules"] and it["cause"] == "unknown-class"
    )


faults = []
with ProgramRun(rules(), "Quay.java") as run:
    javac(libraries(), run.work / "plug-ins", run.file("Plug.java", "public class Plug {}"))
    quay = run.start("quay", "Quay", options=[f"-Dplug-ins={run.work / 'plug-ins'}"])
    quay.wait_for("READY")
    quay.tell("paid good\nunpaid bad")
    time.sleep(10)
    reports, gaps = run.read("reports"), run.read("gaps")
    print(run.causeline("gaps"))
    for name, (_, wrong, _, expected) in MISSPELT.items():
        if "good" in reported(name) or (not CONTROL and reported(name) != expected):
            faults.append(f"{name} reports {reported(name)}")
        if (wrong in reasons(name)) == bool(CONTROL):
            faults.append(f"{name} has the gaps: {reasons(name)}")
    if reported("paid") != ["bad"] or reasons("paid") or reasons("unsent"):
        faults.append("a rule with right names is not decided")
    if any({"k": "good"} in it.get("keys", []) for it in gaps if "some-ack" in it["rules"]):
        faults.append("an alternative that matched did not decide its trigger")
    if (
        reported("cleared")
        or "Waybill" not in reasons("cleared")
        or "Seize" not in reasons("seized")
    ):
        faults.append("a class that is not deployed yet has no gap")

    print("before the second service:", "; ".join(faults) or "all is right")
    run.class_path = javac(libraries(), run.work / "customs", SOURCES / "Customs.java")
    run.start("customs", "Customs").process.wait()
    run.causeline("rules", "apply", run.file("more.rules", rules() + STAMPED))
    time.sleep(5)
    quay.tell("paid late")
    wait_for(lambda: sum(it["bindings"].get("k") == "late" for it in run.read("reports")) >= 2, 12)
    reports, gaps = run.read("reports"), run.read("gaps")
    if len(reported("seized")) != 1 or any("seized" in it["rules"] for it in gaps):
        faults.append("a later deploy does not work")
    if reported("cleared") != ["late"] or reported("stamped") != ["late"]:
        faults.append("the classes of a service that has ended are forgotten")
print("; ".join(faults) or "all is right")
sys.exit(1 if faults else 0)
