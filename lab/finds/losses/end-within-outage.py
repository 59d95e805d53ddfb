#!/usr/bin/env python3
"""Orders are booked and released. While all monitors are frozen and out of reach, a job closes the unpaid orders and is killed.

CONTROL=1 lets the job live until the monitors are back.
"""
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, enter_own_network, missed

RULES = """
rule paid-by-the-end {
  history from any receives Book(k: k) until any receives Close(k: k)
  when any receives Release(k: k)
  must be followed by any receives Pay(k: k)
}
"""
KEYS = [f"order-{number}" for number in range(20)]
BARE = ["-Dbare=true"]

enter_own_network()
with FleetRun(RULES) as run:
    shop = run.start("shop", 0, options=BARE)
    shop.wait_for("up")
    time.sleep(4)
    shop.tell("\n".join(f"{key} Book@own:dock Release@own:dock" for key in KEYS))
    shop.wait_for("got Release", len(KEYS))
    time.sleep(12)
    monitors = [int(file.read_text().split()[0]) for file in run.work.glob("cluster/*/pid")]
    if len(monitors) != 5:
        give_up("the monitors' processes were not found")
    run.cut_agents_off(True)
    try:
        for pid in monitors:
            send_signal(pid, signal.SIGSTOP)
        back_at = time.time() + 12
        job = run.start("job", 1, seeds=(1,), system="job", options=BARE)
        job.wait_for("up")
        job.tell("\n".join(f"{key} Close@own:books" for key in KEYS))
        job.wait_for("got Close", len(KEYS))
        if not CONTROL:
            job.end()
        time.sleep(max(0, back_at - time.time()))
    finally:
        run.cut_agents_off(False)
        for pid in monitors:
            send_signal(pid, signal.SIGCONT)
    time.sleep(10)
    reports, gaps = run.settle()
    print(run.causeline("gaps"))
    silent = missed(run, reports, gaps, "paid-by-the-end", "Release", KEYS)

print(f"Of {len(KEYS)} orders that were closed unpaid, {len(silent)} have no report and no gap")
sys.exit(1 if silent else 0)
