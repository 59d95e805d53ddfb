# idiom-1b: a streamed response comes after the routes of other streamed responses

**Found by** the test of [idiom-1's fix](idiom-1-stream-after-a-stranger.md).

**How it showed.** As idiom-1, but the request that paid had a streamed response too. That gave 10 silent misses of 10, and 10 false reports of the negation. Before [dialect-6's fix](dialect-6-streamed-answer.md), every verdict was right.

**Cause.** Read from the code. That fix puts the connection's whole interpreter after the route, and not only the one body.

**A wrong guess.** We held that a body cannot be ordered by itself, since the contract makes an interpreter one actor. But it also says that a connection orders nothing, and a body has an interpreter of its own, inside the connection's actor.

**Fix.** [Each body is recorded as an actor](../../decisions/a-response-is-its-own-actor.md), which comes after its own route. The same holds for routes that answer later, HTTP/2 and WebSockets.

**Tests.** The scenes `http` and `httpFlow` of `OrderIT`, and `lab/finds/run idiom-1b`. `idiom-1c` crosses ten kinds of response with four ways to serve them, and allows no gap.
