# relay-1: a message that passes `transformMessages` and is unstashed into a router is never received

**Found by** the test of the agent's fixes for routers, tasks and calls.

**How it showed.** 8 to 10 false reports of 10, with no assumption, and as many silent misses. The pool's half was right before 3c276898.

**Cause,** read from the code. `TracedActor.beginRouting` sets the router although an interceptor is around it already. `Unstashing.resume` then relays the message, whose step the stash had withdrawn.

It is open, and no fix has been tried. `lab/finds/run relay-1` shows it.
