# Four checks of real runs passed on too little

**Found by** a review of the tests' history between 0.5.0 and 0.6.0. None was shown to have hidden a fault.

| Check | It passed | It now demands |
|---|---|---|
| `lab/services/check.py` | A violation under a gap of other nodes or other key ranges. In one run a gap of `docks` stood for 10 triggers on `payments` | That the gap names the trigger's node and key range |
| `verify` in `lab/finds/losses/common` | Late answers, short chains and changed reports | None of them |
| Yard | Any number of late answers, unless a variable was set that only its header named | The 10 seconds, always |
| Mill's oracle, and Yard | Any offset of the cluster's time, which they take from the product's own reports | An offset within their slack: 120 and 250 ms |

The hash of keys moved to `lab/finds/harness/keys.py`, and gained texts, since the services' shipments are texts.
services-faults passes the stricter check, with 806 violations under gaps.

## What an upgrade leaves unchecked

The same review asked why `lab/check upgrade` passes with 13% of the triggers never checked. It now starts from 0.6.0.
One run of 400 s on crowded cores, with an outage of 26 s, reported all 768 violations, and counted 15.6% as never checked:

| Rules | Under a gap | Why |
|---|---|---|
| `picked-up` and `billed-as-debited` | Half of their triggers | They have no window, and the old checkpoints with their open matches are dropped |
| `paid-release` | 13% | The outage, and keys whose past lay in it |
| The other 17 | 5 to 7% | The outage. A partition that has lost its checkpoint never says "checked late" |

So the share follows the outage's length, and the check has no limit for it.
