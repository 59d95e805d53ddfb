#!/usr/bin/env python3
"""If a value occurs both in the clear and hashed, its story lacks the hashed events, with no word.

Promise (docs/trace.md): `--key` gives "The events with this whole number or text in a field". For
hashed keys, "With `--dir` it tries that cluster's own key by itself".

Situation: the field `item` is hashed. The item 7 breaks a rule. An order that happens to have the
number 7 too is shipped properly. `trace --key 7 --dir D` must show the item's violation, or say that
hashed fields were not searched.

Control: that order has the number 8.
"""

import sys

from harbour import CONTROL, Run, give_up

RULES = """show order, item
hash field item, items

rule paid {
  when Yard sends Ship(order: o)
  must be preceded by Yard sends Pay(order: o) within 2s
}

rule batched {
  when Yard sends Item(item: i)
  must be followed by Yard sends Batch(items[]: i) within 1s
}
"""

with Run() as run:
    run.cluster(1)
    run.apply("docks", RULES)
    app = run.harbour()
    app.tell("item 1 7")
    app.tell(f"job {8 if CONTROL else 7} pay ship")
    run.checked(3)
    if len(run.reports()) != 1:
        give_up("the item was not reported")
    text = run.causeline("trace", "--key", "7")
    print(text)
violated, held, told = text.count(" violated "), text.count(" held"), "hash" in text
print(
    f"The story of 7 has {violated} violated and {held} held verdicts, and {'says' if told else 'says nothing'} of hashes"
)
sys.exit(0 if violated or told else 1)
