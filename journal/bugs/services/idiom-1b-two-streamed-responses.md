# idiom-1b: a streamed response comes after the routes of other streamed responses

**Found by** the test of [idiom-1's fix](idiom-1-stream-after-a-stranger.md).

**How it showed.** As idiom-1, but the request that paid had a streamed response too. That gave 10 silent misses of 10, and 10 false reports of the negation. Before [dialect-6's fix](dialect-6-streamed-answer.md), every verdict was right.

**Cause.** Read from the code. That fix puts the connection's whole interpreter after the route, and not only the one body.

**Why that fix stays.** Undoing it gives false reports within a single correct request. This needs a race between two requests, and routes that answered later always had it.
A body cannot be ordered by itself while [the contract](../../../docs/semantics.md) makes an interpreter one actor.

**State.** Open. `lab/finds/run idiom-1b` shows it.
