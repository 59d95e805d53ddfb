# Three chains in 40,000 cases with spoilt crossings

**Found by** the property test: `lab/conformance/run 5000 SEED EXITS`, for each SEED from 5000000200000 to 5000000900000 in steps of 100,000, at commit 81323ae1.
A case took about 0.11 core-seconds. No verdict became its opposite.

All three chains were right, and the verifier was wrong.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| seed-5000000404528 | The chain has two ids for one read of a future | The step truly has a join and a wait of one completion at one time, and `Placement.preferJoinsToWaits` put both on the join | An event that one id has taken is no option for the next |
| seed-5000000501943, seed-5000000704575 | The chain lacks a cause of a Kafka write | The write has two readers. The trigger's own read has no proof of its write, so its causes end there. The path of the rule's `then` goes through the other read, and shows the write. The verifier took that for a link, and demanded the write's causes | Such a write's causes are owed only if the chain leads from it to that read |

**Wrong guess.** We first suspected the choice of a strand's waits, since both missing causes were next to one.

**Test.** `EngineAgreesWithVerifierTest.onTrueChainsThatTheVerifierOnceRefused`.
