# What an actor did under `TestActorRef.receive` was missed

**Found by** the examination of the edges, edge-2. Rules on the actor's receives and sends missed 20 violations of 20, and `gate` passed.

**Cause.** That method passes by the mailbox and by `ActorCell.invoke`, where a step begins.

**Fix.** It has a hook of its own: the caller sends the message, and the actor takes a step. Other messages pay nothing for it.
A call on `underlyingActor` is a plain method call, and is still no step.

**Test.** `OrderIT`'s `testActorRef`, seen failing.
