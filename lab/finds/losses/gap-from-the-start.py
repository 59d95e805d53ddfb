#!/usr/bin/env python3
"""A member and its agent's process freeze until the cluster has removed it, and then resume.

CONTROL=1 resumes them after 6 s, before the member is removed. With the argument `gone`, the operator also declares it gone.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, PORT, instant
from harness.setups.programs import ProgramRun

RULES = """
rule charged-first {
  when Payment(k) sends Release(k: k)
  must be preceded by Bank sends Charge(k: k) within 5s
}
"""

with ProgramRun(RULES, "Shop.java", "FileJournal.java") as run:
    (run.work / "journal").mkdir()
    options = [f"-Djournal={run.work / 'journal'}"]
    first = run.start("first", "Shop", PORT + 30, PORT + 30, options=options)
    first.wait_for("up")
    started = time.time()
    second = run.start("second", "Shop", PORT + 31, PORT + 30, options=options)
    second.wait_for("up", 2)
    time.sleep(30)
    frozen = time.time()
    send_signal(-second.process.pid, signal.SIGSTOP)
    if CONTROL:
        time.sleep(6)
    else:
        first.wait_for("removed")
        time.sleep(5)
        if sys.argv[1:] == ["gone"]:
            run.causeline("nodes", "gone", "second")
    send_signal(-second.process.pid, signal.SIGCONT)
    reports, gaps = run.settle(15)

for gap in gaps:
    print(f"From {instant(gap['from']) - frozen:+.1f} s: {gap['reason']}")
early = max([0, *(frozen - instant(gap["from"]) for gap in gaps)])
print(
    f"The member started {frozen - started:.0f} s before it froze. Gaps begin {early:.0f} s before it froze"
)
sys.exit(1 if early > 6 else 0)
