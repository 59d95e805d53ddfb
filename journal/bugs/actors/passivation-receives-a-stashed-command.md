# passivation-receives-a-stashed-command: a handler that stashed and stopped was taken to have handled its message

**Found by** a tester.

**How it showed.** An entity was passivated during a write, and stashed the command that had waited. All 20 lost commands were held, and 40 false reports named a receive and a send that never were. A plain typed or classic actor that stashes and stops did the same.

**Cause.** An actor's request to stop itself counted as a send, and a handler that stashes and sends takes a step.

**Fix.** That request leaves the message in its stash. The message still causes the stop.

**Tests.** `FailureOrderIT`, and `lab/finds/run passivation-receives-a-stashed-command`.

**Cost.** None that a message pays.
