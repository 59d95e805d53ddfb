# dialect-9, dialect-10, a resolved pool and an appended element

**Found by** following four leads of the test of ordinary programs, on real processes. Each showed in 10 flows of 10.

| Situation | Showed as | Cause | State |
|---|---|---|---|
| Code resolves a pool router that another has spawned | False reports | A relay has no start, so its answer to `Identify` followed only the question | Fixed: the answer waits for the spawn. `OrderIT`'s `resolvedPool`. A question with no past still gets an answer with none |
| `concat(Source.single(x))` | Gaps for `caused by` | The framework fuses that into `SingleConcat`, which counted as only passing elements on | Fixed: what it gives out without having taken anything has the causes of the stream's start. `OrderIT`'s `element-fixed` |
| A spawn finds its name taken (dialect-9) | False reports that assume `no outside order` | The refusal has no record | Fixed: the caller waits for that spawn, or for the request to stop if the parent is stopping |
| A circuit breaker fails fast (dialect-10) | The same | Its state is read with no message | Fixed: a call, a question or a listener waits for the results that led to the state |
| A breaker's listener, found with accent-3 | The same | It did not follow whoever added it | Fixed: whoever tells an event's listeners waits for their adders. A hook on `notifyCallBreakerOpenListeners` never fired, since Scala inlines it |

A breaker's count of failures and its flag for the one trial call are changed under a lock of the agent's, together with the note of who did it.
A name is taken before its actor exists, so spawns that are under way are noted too.

| Other option, not built | Why not |
|---|---|
| Follow only the failure that opened the breaker | It opens only after all that it counted, so the others would still give false reports |
| Note failures before and after the framework's own step | Among simultaneous ones, the agent could not tell which were counted |
| Put the order on the refused call's future | Reading it would make a step of a handler that then stashes its message. And that the body did not run already tells the caller |
| Order every call after the earlier ones | A shared breaker that never opens would hide all races among its callers |

`isCompleted` and a `trySuccess` that loses return no result, so by the contract they order nothing. A parent that finds its own child learns only of its own past.

**Tests.** `OrderIT`'s `RefusalScenes`, and `lab/finds/run dialect-9 dialect-10`.

**Cost.** One record for each look-up of a relay, two fields in each followed stage, and 16 bytes for each actor. Once a breaker has opened, each step that uses it has one more record.
Whoever learns of an act while its handler may still stash has an unknown past. Nothing was timed.
