# wire-4: what `transformMessages`, an interceptor or `pipeToSelf`'s function does around a router in a set-up is not that actor's

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 15 false reports of 15, with no assumption, and 15 silent misses. A message that `transformMessages` refuses is no `leaves ... unhandled` either.

**Cause,** not yet proved. Since the fix of guest-2, `Arrivals.receive` gives all of such an actor's messages to its relay. The application's code then runs in the relay's frame: its sends count as `PoolRouterImpl`'s, and the routed message does not follow them.

It is open, and no fix has been tried. `lab/finds/run wire-4` shows it.
