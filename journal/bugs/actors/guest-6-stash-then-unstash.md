# guest-6: if a handler stashes its message, unstashes another and then sends, the other message is the cause

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** The send was reported as not caused by the handler's own message, with no assumption, and counted as caused by the unstashed one.

**Cause.** `StashHooks.BackFromUnstash` leaves no mark to come back to if the step is put aside.

**Fix.** The handler's place in the stash serves as its mark (`Activation.afterUnstash`). If its message still waits there, the step is owed again, and a send makes it an ordinary step. That step is recorded after the unstashed ones, since it is settled later. If the unstashing handled the message too, the send belongs to that step.

**Not chosen.** Recording the step before the unstashing. The common `stash(message); unstashAll(...)` would then receive its message twice.

**A wrong guess.** The test first claimed that the stashed message's send causes the later one, and failed with the fix. It had picked the message's second send, which the step makes to itself.

**Cost.** No record is added unless the handler sends.

**Test.** `stashAndUnstashOther` in `OrderIT`, with `stashAndUnstashOwn` as its control. `lab/finds/run guest-6` runs the case that showed it.
