# The lab logged no dead letter once its actor system had stopped

**Found by** `verify`, which counted 457 false links [among a hundred JVMs](../../decisions/proof-runs-repeated.md#a-hundred-pekko-jvms-at-db36d08f3). The five that it printed were dead letters of a member that had downed itself.

**Cause.** The application wrote dead letters to its ground truth through an actor. A member that downs itself stops all its actors, that one among the first.
The mail of the others, and the load that its generator went on sending, then became dead letters that the agent recorded and the log lacked.

**Fix.** The listener is a `FunctionRef` with no parent. It has no mailbox and never stops, so it writes on the thread that publishes the loss. It is a class of Pekko's, and uses nothing of the agent's.
A subclass of `MinimalActorRef` was tried first. In Java that needs a dozen empty methods.

**A second lack** showed when the run was repeated. A chain links an actor's stop to the dead letters that it left, and the application logged no such link. The listener now looks up the recipient's stop, which the actor itself has logged.

A founder whose system had ended also waited for ever for its successor. It now goes on to close its log.

**Test.** `LostLettersTest` sends to an actor of a system that has ended. With the old listener the log has no dead letter, and without the look-up no link.
[Among a hundred JVMs](../../decisions/a-hundred-jvms-again.md#the-false-links) the old log gave 182 false links, and the mended one none. The product is unchanged.
