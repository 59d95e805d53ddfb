# A streamed response is recorded as an actor of its own

**Problem.** Pekko HTTP runs a connection and the streams of all its responses in one actor, and a new connection's actor comes after those of closed ones. Three orders are wanted of it:

1. A body comes after its own route ([dialect-6](../bugs/services/dialect-6-streamed-answer.md)).
2. It comes after no other route or body ([idiom-1](../bugs/services/idiom-1-stream-after-a-stranger.md), [idiom-1b](../bugs/services/idiom-1b-two-streamed-responses.md)).
3. The server's end comes after all of them ([dialect-6b](../bugs/services/dialect-6b-drained-server.md)).

One actor's order cannot give all three, which is why each earlier fix broke another.

| Option | Outcome |
|---|---|
| The connection follows every route | Built and undone. It broke 2 in 10 requests of 10 |
| It follows only routes with a streamed response | Built. It broke 2 among those, and lacked 3 |
| A body's past is unknown | Not built. Every race with a streamed response would be a gap, though the truth can be had |
| The actor starts afresh at each request | Not built. HTTP/2's bodies overlap |
| The connection follows no route, and bodies follow it | Not built. Futures, timers and closed connections each bring it a route's past, and `unbind` would lose an order that it has |
| **The connection follows everything, and each body is another actor** | Chosen. No format and no code of the monitors changes |

**How.** A body is one `GraphInterpreterShell`, and its substreams are further ones. Each message names its shell, so it is a step of that shell's owner alone.
The body's first step receives its route's answer. It has no start and no stop, which `any starts` would match.
The connection passes it only the server's start, the request to terminate, and what the other end does. Demand orders nothing. A body records its own exits, or they would follow every route.

A body that no handler gave, such as a time-out's, has an unknown past. A route that is served as a flow is treated alike if only HTTP's own functions lie between it and the server.
Behind a stage of the application's, a body stays an element of the connection's stream.

**Wrong guess.** That `HttpResponse.mapEntity` shows how HTTP/1 wraps a body. Pekko's compiler has inlined it, and all such bodies were gaps. The hook is on `captureTermination`.

**Cost.** The connection records a wait for each request, also for one with a whole response. A streamed one adds about five records. Neither was timed.
