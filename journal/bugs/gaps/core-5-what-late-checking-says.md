# Three things that late checking said wrongly

The examination of the core found all three, each with a node that is silent and returns.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| core-5 | A gap said "checked late, 0 unchecked" for a clause that was edited meanwhile, and never checked | Only missing records were asked about | A gap is not said to be checked late if one of its rules has gone, or has changed since the gap began | `SkipTest` |
| core-6 | 26 of 60 suspects stayed for good after a monitor's restart | The map that clears them was in no checkpoint, and had one entry for a trigger | Checkpoints keep a code for each suspect and set of values | `LossTest` |
| core-7 | Late reports said `neverMatched` beside their match | Only the first pass's slices were tallied | Late slices are too | `LossTest` |

Clearing every trigger that a late pass holds would need no memory, but would write each of them to the ledger. So a partition remembers its last 16,384 suspects, where it was 4,096.
An older one is not cleared. [One that was shown after the last checkpoint](core-6-suspect-before-a-takeover.md) is read from the ledger.
The old map was also shared by two passes that can run on two threads, with no lock.
