# The matrix fails on Pekko 2

**Found by** running the cell of `agent/matrix` for Pekko 2.0.0 on JDK 21. Seven tests failed at first, and all for the tests' own sake.

| Cause | Mend |
|---|---|
| The scenes looked at futures through a class in Pekko's packages, which is an unsupported module there, so the node was a gap | That class lies in another listed library's package |
| A test of a hand-off needs sharding | It is left out with the others that do |

That had hidden whole classes of tests. **With them running, six fail, and these are open:**

| Test | Shows |
|---|---|
| `sourceOfADone-stage` | `Source.completionStage` has `Source.future` inlined there, so [its fix](../services/source-of-a-done-future-hides-a-race.md) does not apply, and a race is hidden |
| Four of `element-sinkFold*` and `element-sinkReduce-*` | Causes that are known on Pekko 1.7 are unknown. These sinks end in a head sink there, which may be why |
| `StreamResultsIT`, for a head after the last group or window | The same: unknown where it should be exact |

Neither was traced further. `ONLY='OrderIT#everyClaimHolds StreamResultsIT' agent/on-jars agent/target/matrix/pekko-2` shows them.
