# dialect-6b: a server's graceful end does not come after its routes

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** Five routes sent an `Ack` while `terminate` waited for them. The releases that followed gave 5 false reports of 5, and 5 silent misses. If the routes answered by a later future, every verdict was right.

**Cause.** As for [dialect-6](dialect-6-streamed-answer.md), the connection's interpreter does not follow a handler that answers at once. Here the response is strict.

**Fix.** That of [dialect-6](dialect-6-streamed-answer.md), for every response.

**Cost.** None was measured.

**Test.** `lab/finds/run dialect-6b`.
