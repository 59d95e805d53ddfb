#!/usr/bin/env python3
"""A webhook is told that a resolved bug is back, when another bug has occurred.

A report alerts as `regressed` if it was settled after its own group was resolved (teams.md, Known bugs).

The group "the payment never came" is resolved. Three payments then come 3 s late, which is another group. Their
reports must be posted, and never as `regressed`. One order is then never paid, and that one must be posted as
`regressed`. CONTROL=1 has the late payments before the group is resolved.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun, until
from hook import ids_in, serve

posted, regressed = set(), set()


def take(body):
    print("posted:", body["text"], flush=True)
    posted.update(ids_in(body))
    regressed.update(
        it for group in body["reports"] if group.get("regressed") for it in group["ids"]
    )
    return 200


def pay_late():
    for line in ("bads late 3", "sleep 3000", "goods late 3"):
        shop.tell(line)
    time.sleep(6)


with TillRun() as run:
    run.up(PAID, 1, "--webhook", serve(PORT + 90, take))
    shop = run.shop("shop")
    time.sleep(4)
    shop.tell("bad first")
    until("the first call", 30, lambda: posted)
    (group,) = run.get("groups")
    if CONTROL:
        pay_late()
    run.causeline("groups", "resolve", group["id"])
    time.sleep(2)
    if not CONTROL:
        pay_late()
    shop.tell("bad again")
    until("five reports", 30, lambda: len(run.get("reports")["reports"]) == 5)
    ids = {it["bindings"]["o"]: it["id"] for it in run.get("reports")["reports"]}
    until("", 30, lambda: len(posted) == 5 and ids["again"] in regressed, must=False)
    inside = {it["id"] for it in run.get(f"reports?group={group['id']}")["reports"]}
wrong, lacking = len(regressed - inside), 5 - len(posted) + (ids["again"] not in regressed)
print(
    f"{wrong} of 3 reports of another group were posted as regressed; {lacking} calls are lacking"
)
sys.exit(1 if wrong or lacking else 0)
