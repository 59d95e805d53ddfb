# dialect-9, dialect-10, a resolved pool and an appended element

**Found by** following four leads of the test of ordinary programs, on real processes. Each showed in 10 flows of 10.

| Situation | Showed as | Cause | State |
|---|---|---|---|
| Code resolves a pool router that another has spawned | False reports | A relay has no start, so its answer to `Identify` followed only the question | Fixed: the answer waits for the spawn. `OrderIT`'s `resolvedPool`. A question with no past still gets an answer with none |
| `concat(Source.single(x))` | Gaps for `caused by` | The framework fuses that into `SingleConcat`, which counted as only passing elements on | Fixed: what it gives out without having taken anything has the causes of the stream's start. `OrderIT`'s `element-fixed` |
| A spawn finds its name taken (dialect-9) | False reports that assume `no outside order` | The refusal has no record | Open. No fix was tried |
| A circuit breaker fails fast (dialect-10) | The same | Its state is read with no message | Open. No fix was tried |

**Cost.** One record for each look-up of a relay, and two fields in each followed stage.
