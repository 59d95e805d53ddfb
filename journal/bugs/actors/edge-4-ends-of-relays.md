# edge-4: a pool's end came after none of its routees

**Found by** the examination of the clients and connectors.

**How it showed.** `pool ! Broadcast(PoisonPill)` with a watch is Pekko's own way to wait for a pool's work. What followed the `Terminated` was falsely reported under a plain `preceded by`, 10 of 10.
So were the ends of a typed pool, a backoff supervisor, a materializer and an actor system, and a routee's restart after its sibling's throw.

**Cause.** A relay keeps no past but the message in hand, which is what makes it transport. Its end takes several messages: the request to stop, and each child's death notice. A request to itself also lost its stamp,
and a restart replaced the signal in hand with the spawn. An application's actor had the same fault for a child that had ended before the request to stop.

**Fix.** `Ending` keeps the request and the children's ends for each actor, and only the actor's own end comes after them. A relay still orders no messages.

**Weighed.** A pool's account of its tasks gives up after a number of them, and leaves an unknown past. For a shard that would have reached every `postStop` of a rolling deploy.
One chain of folds has no such limit, but leads a search from each ended child through all later ones. So the folds carry as a counter does.

**Tests.** `lab/finds/run edge-4`, which CI repeats. Both scripts were seen failing, and the second also has a true race with a pool's end.

**Cost.** One more record for each actor that ends, and up to 32 stamps for each parent and power of 32. It was not timed.
