# idiom-1: a streamed response comes after other requests' routes

**Found by** the comparison of ordinary programs before and after the agent's fixes.

**How it showed.** One request paid, and another's streamed body released. That gave 10 silent misses of 10, and 10 false reports of the negation, over one connection or two. Before [dialect-6b's fix](dialect-6b-drained-server.md), every verdict was right.

**Cause.** Read from the code. `RequestHandling.leave` puts a connection's interpreter after each of its routes. A body's stages run in that interpreter, and a new connection follows the closed ones.

**Fix.** dialect-6b's fix was undone. That left [idiom-1b](idiom-1b-two-streamed-responses.md), whose fix removed the cause of both.

**Test.** `lab/finds/run idiom-1`.
