# idiom-3: `through` does not pass from a route to its streamed response

**Found by** the comparison of ordinary programs before and after the agent's fixes.

**How it showed.** A route asked for a payment, and then answered with a stream whose stage released. `through Payment` gave 10 false reports of 10, before and after [dialect-6's fix](dialect-6-streamed-answer.md). A route that waited with `Await` showed the same.

**Cause.** The Release is sent by the connection's actor, so neither event is the request's. The fix of [dialect-8](dialect-8-mapped-ask.md) passed only a request that holds one of them. A route that tells an actor to release had the same fault.

**Fix.** A request that causes either event by way of actors is its own too. `CausingThreads` finds those, and the verifier has the same rule. See [the decision](../../decisions/through-and-own-requests.md).

**Cost.** After a search has refused a request's record, both events' causes are fetched back to that request's beginning.

**Test.** `OwnRequestsTest`, with a request that causes neither event and must order nothing. `lab/finds/run idiom-3` gave 10 false reports and 10 misses with the first fix alone.
