# gone-6: two runs of one task swapped their givers

**Found by** the examination of the agent's fixes, gone-6. 0.4.0 has it too.

**How it showed.** A thread with no past queued a `Runnable`, and an actor then queued the same object. The actor's run passed for the root's: 10 false reports of 10.

**Cause.** `Backlog` handed out the givers with a past before the roots, whatever their order.

**Fix.** If a root's run is still noted when a giver with a past comes, all the runs that wait have an unknown past, until none waits.

**Not chosen.** To put the root's run first would decide this case. But that run may have been discarded from the queue, and the actor's would then pass for a root.

**Tests.** `OrderIT`'s `theRunsOfATaskThatARootAndAStepHaveQueuedAreNeitherOnes`, seen failing, and `lab/finds/run gone-6`, which is under a gap.

**Cost.** That gap. If one of those runs is discarded from the queue, that object's later runs in that pool stay unknown too.
