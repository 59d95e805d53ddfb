# idiom-3: `through` does not pass from a route to its streamed response

**Found by** the comparison of ordinary programs before and after the agent's fixes.

**How it showed.** A route asked for a payment, and then answered with a stream whose stage released. `through Payment` gave 10 false reports of 10, before and after [dialect-6's fix](dialect-6-streamed-answer.md). A route that waited with `Await` showed the same.

**Cause.** Not traced. As in [dialect-8](dialect-8-mapped-ask.md), a strand of the request that holds neither event lies between the two.

**State.** Open. `lab/finds/run idiom-3` shows it.
