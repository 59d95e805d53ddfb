# relay-1: a message that passed `transformMessages` and was unstashed into a router had no receive

**Found by** the test of the fixes to routers, tasks and envelopes, one of which brought it.

**How it showed.** False reports with no assumption, and silent misses.

**Cause.** An interceptor ended the routing only if it was made after the router.

**Fix.** An actor remembers that it has one, and never becomes transport.

**Cost.** One flag for each actor.

**Test.** `stashedBehindInterceptor` in `OrderIT`, seen failing; `lab/finds/run relay-1`.
