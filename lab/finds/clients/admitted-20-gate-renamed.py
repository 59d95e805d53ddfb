#!/usr/bin/env python3
"""`gate` passes with no warning once the class that a `never` rule forbids has been renamed.

Silent misses are failures (the brief), and `gate` "warns of names that no agent saw" (commands.md).

The rule forbids `Till sends Dispatch`. That class is now called Ship, and the test ships five orders. No JVM of the
run has any class named Dispatch, which its agent can tell from its list of the class path. The gate must fail, or
at least warn of that name. CONTROL=1 has the present name in the rule, and the gate fails as it should.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT, give_up
from harness.setups.till import TillRun
from harness.up import causeline

NAME = "Ship" if CONTROL else "Dispatch"
RULES = f"rule embargo {{ never Till sends {NAME}(order: o) }}\n"

with TillRun() as run:
    quiet = []
    for options in ([], ["--strict"]):
        gate = causeline(
            *(
                "gate",
                "--rules",
                run.file("gate.rules", RULES),
                "--port",
                PORT,
                "--memory",
                "512m",
                *options,
            ),
            *("--", *run.java(), "Shop", "goods order 5", "say shipped"),
            check=False,
        )
        print(
            f"$ gate {' '.join(options)} -> {gate.returncode}",
            *gate.text.splitlines()[-12:],
            sep="\n",
        )
        if "shipped" not in gate.text:
            give_up("the program did not run")
        if not gate.returncode and (options or NAME not in gate.text):
            quiet.append(options)
print(f"{len(quiet)} of 2 gates passed 5 forbidden messages without a word")
sys.exit(1 if quiet else 0)
