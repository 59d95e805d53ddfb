#!/usr/bin/env python3
"""
While two monitors are down, a group is muted and a set gains a shadow rule. Their reports are
acknowledged as quiet. The other three are lost, the operator recovers, and the team applies its set
once more. When a lost monitor returns, those reports must still be quiet, and reach no webhook.
CONTROL=1 mutes and adds the shadow rule before the two monitors go down.
"""

import collections
import sys
import time

sys.dont_write_bytecode = True
from harness.feeds import Receiver
from harness.script import CONTROL, PORT, give_up, say, wait_for
from harness.setups.upkeep import PAID
from left_out import Recovered

SHADOW = "shadow " + PAID.replace("paid", "draft")

with Recovered() as rig:
    hook = Receiver(PORT + 90)
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.apply_set("docks", "show id\n")
    rig.run("webhooks", "add", hook.url)
    app = rig.app("shop", 1000)
    time.sleep(5)
    groups = wait_for(lambda: [it for it in rig.get(0, "groups") if isinstance(it, dict)], 30)

    def hush() -> None:
        for group in groups:
            rig.run("groups", "mute", group["id"])
        rig.apply_set("docks", "show id\n" + SHADOW)

    if CONTROL:
        hush()
    rig.fall_behind()
    if not CONTROL:
        hush()
    time.sleep(14)
    app.exit()
    time.sleep(5)
    quiet = {
        it["id"]: it["triage"]
        for it in rig.listed("reports")
        if it.get("triage") in ("muted", "shadow")
    }
    say("acknowledged as quiet:", dict(collections.Counter(quiet.values())))
    if not quiet or quiet.keys() & set(hook.ids):
        give_up("no report was quiet, or one was posted")
    rig.lose_and_recover()
    rig.apply_set("docks", "show id\n# applied again\n")
    lost = quiet.keys() - rig.report_ids()
    rig.come_back(1)
    if not lost or not wait_for(lambda: not lost - rig.report_ids(), 60, 2):
        give_up("the recovery lost nothing, or nothing came back")
    time.sleep(6)
    now = {it["id"]: it.get("triage") for it in rig.listed("reports")}
    say("then -> now:", dict(collections.Counter((quiet[it], now[it]) for it in lost)))
    paged = collections.Counter(quiet[it] for it in lost & set(hook.ids))
    rig.run("monitors", "given-up")
    hook.close()
print(f"Of {len(lost)} quiet reports that came back, the webhook got: {dict(paged)}")
sys.exit(1 if paged else 0)
