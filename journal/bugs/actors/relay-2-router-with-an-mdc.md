# relay-2: a router inside `withMdc` with a fixed map counts as a receiver of each message

**Found by** the test of the agent's fixes for routers, tasks and calls.

**How it showed.** 10 false reports of 10, with no assumption. There were none at 2ae7202a.

**Cause,** read from the code. `Routing.PASSIVE` lacks the interceptor of `withMdc`, also where it calls no function of the application's.

It is open, and no fix has been tried. `lab/finds/run relay-2` shows it.
