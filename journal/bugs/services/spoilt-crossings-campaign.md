# Three chains in 40,000 cases with spoilt crossings

**Found by** the property test: `lab/conformance/run 5000 SEED EXITS`, for each SEED from 5000000200000 to 5000000900000 in steps of 100,000, at commit 81323ae1.
A case took about 0.11 core-seconds. No verdict became its opposite.

| Id | How it showed | Cause |
|---|---|---|
| seed-5000000404528 | The chain has two ids for one read of a future | From reading, the verifier's. The step truly has a join and a wait of one completion at one time, and `Placement.preferJoinsToWaits` puts both on the join |
| seed-5000000501943 | The chain reaches a Kafka write from its timer's earlier run, and lacks the firing that caused it | Not traced |
| seed-5000000704575 | The chain lacks one of two joins before a Kafka write | Not traced. As in the last, the write has two readers |

They are open, and no fix has been tried. `lab/finds/run ID` shows each.
