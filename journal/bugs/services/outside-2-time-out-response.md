# A time-out's response was no exit (outside-2)

**Found by** the cases from public bug reports. A route's time-out handler told an actor and made a 503. The client that acted on it was reported in 10 flows of 10.

**Cause.** A connection that has a handler took it that the handler records every response.

**Fix.** The handler notes the very response that it has recorded. The connection records an exit for any other that it renders: a time-out's, a failure's, or its own.
Counting the responses would not do, since a handler can respond just as the time-out wins.

**Cost.** Such an exit follows the connection's earlier calls, so it can make more suspects. So can pipelined responses, of which only the latest is noted.

**Test.** `CallsIT`: `timed-out`.
