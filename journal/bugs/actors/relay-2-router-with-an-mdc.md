# relay-2: a router inside `withMdc` received each job itself

**Found by** the test of the fixes to routers, tasks and envelopes, one of which brought it.

**How it showed.** A rule against receiving a job twice gave 10 false reports of 10.

**Cause.** That interceptor was missing among the passive ones.

**Fix.** It is among them.

**Cost.** A send from the function that works out a message's logging context counts as the router's, as it did before wire-4.

**Test.** `poolWithMdc` in `OrderIT`, seen failing; `lab/finds/run relay-2`.
