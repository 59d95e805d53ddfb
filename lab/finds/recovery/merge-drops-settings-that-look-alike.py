#!/usr/bin/env python3
"""
Before three monitors are lost, an operator takes the values from a webhook, removes another and
adds it again, and extends a mute from 10 minutes to 30 days. After the recovery one of the three
returns, and the operator applies all that `monitors given-up` lists. All three must then hold.
CONTROL=1 makes the same webhooks and the same mute with no earlier ones of their kind.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT, give_up, instant, say, wait_for
from harness.setups.upkeep import PAID
from left_out import Recovered

URL = f"http://127.0.0.1:{PORT + 90}/"


def change(rig, path, body):
    status, answer = rig.call(0, path, body, 15)
    if status != 200:
        give_up(f"{path}: {status} {answer}")
    return answer


def state(rig, monitor):
    hooks = rig.get(monitor, "webhooks")
    until = (rig.get(monitor, "groups")[0].get("mark") or {}).get("until")
    return {
        "webhooks": len(hooks) if isinstance(hooks, list) else 0,
        "with values": sum(it["values"] for it in hooks) if isinstance(hooks, list) else 0,
        "days muted": round((instant(until) - time.time()) / 86400) if until else 0,
    }


with Recovered() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000)
    if not wait_for(lambda: isinstance(rig.get(0, "groups"), list), 30):
        give_up("no report came")
    app.exit()
    mute = f"groups/{rig.get(0, 'groups')[0]['id']}/mute"
    if not CONTROL:
        change(rig, "webhooks", {"url": URL + "chat#values"})
        pager = change(rig, "webhooks", {"url": URL + "pager"})["id"]
        change(rig, mute, {"seconds": 600, "note": ""})
    time.sleep(2)
    rig.fall_behind()
    change(rig, "webhooks", {"url": URL + "chat"})
    if not CONTROL:
        change(rig, "webhooks/remove", {"id": pager})
    change(rig, "webhooks", {"url": URL + "pager"})
    change(rig, mute, {"seconds": 30 * 86400, "note": ""})
    time.sleep(2)
    acknowledged = state(rig, 0)
    rig.lose_and_recover()
    rig.come_back(1)
    if not wait_for(lambda: "is handed in" in rig.log_of(1), 60):
        give_up("the monitor that returned did not merge")
    rig.run("monitors", "given-up")
    listed = rig.get(3, "given-up")
    if isinstance(listed, list):
        rig.run("monitors", "given-up", "--apply", ",".join(it["id"] for it in listed))
    after = state(rig, 3)
print(f"acknowledged: {acknowledged}; after applying all that was listed: {after}")
sys.exit(0 if after == acknowledged else 1)
