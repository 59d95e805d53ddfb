# A request with a late body came after earlier requests (agent-6)

Found by the examination of the agent. A race between two `POST`s was held if the second one's body came in a packet after its headers.

**Cause.** Only the call of the handler was a root. A body that is not strict comes through the connection's stream, which is after every earlier request of that
connection and of closed ones. The rest of the route is a callback on the body.

**Fix.** Each part of a body, and its end, is a root where the connection hands it to the body's own source. That source is known by the name which the framework gives it, for
HTTP/1.1 and HTTP/2. A client's response bodies have the same name, and come from outside too.

**Test.** `http` and `httpFlow` in `OrderIT` upload 2 MB after other requests, and failed before. HTTP/2 has no test.

**Cost.** One comparison of names for each element of a substream. `must be caused by` after such a body is still unchecked unless a cause is found, since a stream reads the body.
