#!/usr/bin/env python3
"""While all monitors are frozen, a job breaks a rule and exits. They return after its agent has given up.

Each of its last triggers must lie under a gap. Unless that is the job's own, no gap that holds it may be said to
have been checked late. CONTROL=1 leaves the monitors running, and kills the job's frozen agent instead.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up, instant
from harness.setups.fleet import FleetRun, missed

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 3s
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with FleetRun(RULES) as run:
    job = run.start("job", 0, options=["-Dbare=true"])
    job.wait_for("up")
    time.sleep(5)
    monitors = [int(file.read_text().split()[0]) for file in run.work.glob("cluster/*/pid")]
    frozen = [job.agent_pid()] if CONTROL else monitors
    try:
        for pid in frozen:
            send_signal(pid, signal.SIGSTOP)
        time.sleep(2)
        job.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
        job.wait_for("got Release", len(KEYS))
        job.process.terminate()
        job.process.wait()
        time.sleep(18)
    finally:
        for pid in frozen:
            send_signal(pid, signal.SIGKILL if CONTROL else signal.SIGCONT)
    reports, gaps = run.settle(20)
    print(run.causeline("gaps"))
    if reported(reports, "paid-first"):
        give_up("the job's records arrived")
    own = [gap for gap in gaps if gap.get("nodes") == ["job"]]
    outside = missed(run, reports, own, "paid-first", "Release", KEYS)
    bare = missed(run, reports, gaps, "paid-first", "Release", KEYS)
    checked = [gap for gap in gaps if gap.get("checkedLate")]
    not_claimed = missed(run, reports, checked, "paid-first", "Release", KEYS)
    claimed = set(outside) - set(not_claimed)
    first = run.receives()[0].at

print([gap.get("checkedLate") for gap in gaps])
print(
    f"Of {len(KEYS)} violations that were never checked, {len(outside)} are outside the job's gap"
)
print("It begins", *(f"{instant(gap['from']) - first:+.1f}" for gap in own), "s from the first")
print(f"{len(bare)} are under no gap, and {len(claimed)} are said to have been checked late")
sys.exit(1 if bare or claimed else 0)
