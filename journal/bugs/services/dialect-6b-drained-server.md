# dialect-6b: a server's graceful end does not come after its routes

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** Five routes sent an `Ack` while `terminate` waited for them. The releases that followed gave 5 false reports of 5, and 5 silent misses. If the routes answered by a later future, every verdict was right.

**Cause.** As for [dialect-6](dialect-6-streamed-answer.md), the connection's interpreter does not follow a handler that answers at once. Here the response is strict.

**What was tried.** The fix of [dialect-6](dialect-6-streamed-answer.md), for every response. That passed the find. But a later request's streamed body on the same connection then came after every earlier route,
which hid 6 races of 6 (idiom-1). That is the commoner case, so it was undone. The connection's end, and not its stream, would have to follow the routes.

**Fix.** The connection follows every route again, now that [no body follows the connection](../../decisions/a-response-is-its-own-actor.md).

**Tests.** The scenes `http` and `httpFlow` of `OrderIT`, and `lab/finds/run dialect-6b idiom-1c`.
