#!/usr/bin/env python3
"""connectors-8: an entity behind ShardingConsumerController is no entity, and its id is "consumer".

CONTROL=1 sends to the same entities with plain sharding. HASH=1 looks for their hashed ids instead.
"""

import os
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.freight import FreightRun

HASH = bool(os.environ.get("HASH"))
RULES = """
rule own-wallet { never Wallet(w) sends ToppedUp(wallet: w) }
rule other-wallet { never Wallet(id) sends ToppedUp(wallet: w) where id != w }
"""
RAN = "rule ran { never any sends ToppedUp(receipt: r) }\n"

with FreightRun(("hash actor Wallet\n" if HASH else RULES) + RAN) as run:
    run.play("freight.Reliable", "plain" if CONTROL else "reliable")
    if run.reports_of("ran") != 10:
        give_up("the entities did not run")
    run.show_report("ran")
    if HASH:
        clear = run.in_reports("secret-id-[0-9]*")
        print(f"{clear} of 10 hashed ids are in the clear in reports")
        sys.exit(1 if clear else 0)
    missed = 0 if run.gap_count() else 10 - run.reports_of("own-wallet")
    false_reports = run.reports_of("other-wallet")

print(f"{missed} of 10 violations missed with no gap, {false_reports} false reports")
sys.exit(1 if missed + false_reports else 0)
