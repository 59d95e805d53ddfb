# The verifier was widened twice with no test of its own

**Found by** a reading of the changes to the checkers since 0.6.0.

**How it showed.** `CrossingPaths` learnt to pass an event's own request in the same commits as the engine (0a96d57e, fef2f3c2), and `semantics.md` did not state that rule.
Without the rule, 300 random cases gave the same totals, so nothing tested it. `ChainDuties` has owed fewer causes since e5cdc3b6, and no test showed that it still refuses a short chain there.

**What a second reading found.** Both changes are right, and neither was changed.

- The request's rule is the one that `services.md` promises. It only adds paths along the lineage of a strand that has read a crossing, and that holds or causes one of the two events.
- A write's causes are now owed only if the chain leads from that write to the read in question. If it reaches the trigger by another read that is a cause, the walk comes to it there. So only the causes of a write that the chain shows for some other reason were let go.

**Fix.** The contract has the rule. The verifier's `CrossingsTest` has ten small runs, written from the contract.

| Planted in the verifier | Tests that fail |
|---|---|
| No request is passed | 4 |
| Every thread is passed | 4 |
| Only a request that holds an event is passed, and none that causes one | 2 |
| A later read on the same thread begins no new request | 1 |
| A write's causes are never owed | 1 |

**What remains.** The verifier lets a chain stop at any read whose type may be an exit, also where the monitors could have linked it. The ground-truth log does not say which could. The scenes of `KafkaIT` and `CallsIT` check those links. [The property test now says which](../../decisions/restoring-the-tests.md).
