# apps-5: under `transformMessages`, a message was received when it was stashed

**Found by** the examination of the clients and connectors.

**How it showed.** A behavior that stashes until `Open`, wrapped in `transformMessages { case ack: Ack => Paid(ack) }`, recorded `receives Ack` before `Open`, and a `sends Paid` that no code made: 10 false reports of 10.

**Cause.** The agent knew the message in hand only as the actor had been given it. The transformed object, once stashed, looked like a new send.

**Fix.** Every interceptor hands on through `Behavior.interpretMessage`, and a message that passes there stands for the one in hand if it is the first to be stashed. That covers the application's own interceptors too.
If the step goes on to send or stash more, it is an ordinary step, and what the interceptor made is its send.

**A first fix that was wrong (turns-4, found by the examination of the agent's fixes).** It let each such message replace the one in hand. A batch whose two items were stashed was then received twice, and so was a
message that was stashed after an adapted copy had been offered to an inner behavior: 10 false reports of 10 each.

**Test.** `lab/finds/run apps-5 turns-4`, which CI repeats. Each exits 1 without its fix.

**Cost.** One look at the thread's frame for each layer of a typed behavior, for each message.
