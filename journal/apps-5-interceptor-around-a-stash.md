# apps-5: under `transformMessages`, a message was received when it was stashed

**Found by** the tester of the clients and connectors.

**How it showed.** A behavior that stashes until `Open`, wrapped in `transformMessages { case ack: Ack => Paid(ack) }`, recorded `receives Ack` before `Open`, and a `sends Paid` that no code made: 10 false reports of 10.

**Cause.** The agent knew the message in hand only as the actor had been given it. The transformed object, once stashed, looked like a new send.

**Fix.** Every interceptor hands on through `Behavior.interpretMessage`, and an application's message that passes there becomes the one in hand. That covers the application's own interceptors too.

**Test.** `lab/finds/run apps-5`, which CI repeats. It exits 1 without the fix.

**Cost.** One look at the thread's frame for each layer of a typed behavior, for each message.
