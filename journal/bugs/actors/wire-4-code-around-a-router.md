# wire-4: what `transformMessages`, an interceptor or `pipeToSelf`'s function does around a router in a set-up is not that actor's

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 15 false reports of 15, with no assumption, and 15 silent misses. A message that `transformMessages` refuses is no `leaves ... unhandled` either.

**Cause,** not yet proved. Since the fix of guest-2, `Arrivals.receive` gives all of such an actor's messages to its relay. The application's code then runs in the relay's frame: its sends count as `PoolRouterImpl`'s, and the routed message does not follow them.

**Fix.** A router is transport only while a message passes none of the application's code (`Routing`). Any interceptor but the framework's few passive ones makes the actor an ordinary one.
An adapted message, and one that is unstashed through a function, is a step of the actor. A router with `transformMessages` and no set-up had the same mistake.

**Cost.** Such an actor orders what passes through it, as any actor does. One more hook runs whenever an interceptor's behavior changes; it was not measured by itself.

**Test.** `transformedPool`, `transformedPoolInSetUp` and `pipedToPool` in `OrderIT`, seen failing; `lab/finds/run wire-4`. The last scene first passed with no fix, since the relay has its actor's name.
