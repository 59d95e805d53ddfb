#!/usr/bin/env python3
"""The gate does not say which test broke a rule, and takes a teardown for a violation.

Two of ScalaTest's suites run in parallel, and then a class of JUnit 4. One test of each breaks a
rule. Another ends while its order's timer runs. With CONTROL=1 none breaks a rule. The gate
must then fail only for the window that was cut short, and pass if that is allowed."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness.java import maven_libraries
from harness.processes import execute
from harness.script import CONTROL, PORT, give_up
from harness.up import causeline
from harness.workspace import Workspace

SUITES = Path(__file__).resolve().parent / "suites"
RULES = """
rule few { never Cart sends Added(quantity: q) where q > 100 }
rule done { when Cart receives Order(id: i) must cause Cart receives Done(id: i) within 5s }
"""
CUT_SHORT = [
    "NOT JUDGED: the end of CartSpec.A cart should begin a slow order cut short 1 window of done"
]
NOT_ALLOWED = ["FAILED: 1 window not judged; let the tests wait, or give --allow-not-judged"]
BROKEN = [
    "FAILED: 3 violations",
    '  CartSpec.A cart should add <many> & "more" broke few',
    "  AsyncCartSpec.asks for many later broke few",
    "  CartTest.addsManyInTime broke few",
]

with Workspace() as run:
    libraries = maven_libraries(SUITES / "pom.xml")
    scalac = "scala.tools.nsc.Main", "-usejavacp", "-nowarn", "-d", run.work
    execute("java", "-XX:TieredStopAtLevel=1", "-cp", libraries, *scalac, SUITES / "Suites.scala")
    java = f"java -XX:TieredStopAtLevel=1 -cp {run.work}:{libraries}"
    script = run.file(
        "test.sh",
        f"{java} org.scalatest.tools.Runner -oW -P2 -s shop.CartSpec -s shop.AsyncCartSpec &&\n"
        f"{java} org.junit.runner.JUnitCore shop.CartTest\n",
    )
    rules = run.file("cart.rules", RULES)

    def ends_with(wanted: list[str], code: int, *allowed: str) -> bool:
        options = "--rules", rules, "--port", PORT, *allowed
        gate = causeline("gate", *options, "--", "sh", script, check=False)
        if "OK (2 tests)" not in gate.stdout:
            give_up(f"the tests did not pass\n{gate.text}")
        print(gate.stdout[gate.stdout.index("OK (2 tests)") :])
        verdict = gate.stdout[gate.stdout.rindex("\n\n") :].split("\n")
        return sorted(filter(None, verdict)) == sorted(wanted) and gate.returncode == code

    right = ends_with(CUT_SHORT + NOT_ALLOWED + ([] if CONTROL else BROKEN), 1)
    if CONTROL:
        right &= ends_with(CUT_SHORT + ["PASSED: no rule was broken"], 0, "--allow-not-judged")
    else:
        right &= ends_with(CUT_SHORT + BROKEN, 1, "--allow-not-judged")
sys.exit(0 if right else 1)
