# guest-6: if a handler stashes its message, unstashes another and then sends, the other message is the cause

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** The send was reported as not caused by the handler's own message, with no assumption, and counted as caused by the unstashed one.

**Cause,** from reading: `StashHooks.BackFromUnstash` leaves no mark to come back to if the step is put aside.

It is open, and no fix has been tried. `lab/finds/run guest-6` shows it.
