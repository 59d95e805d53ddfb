# tell-8: followers of a monitor that was given a vote skipped reports

**Found by** the examination of the clients, tell-8.

**How it showed.** A voter was removed, and the sixth monitor got its vote. Readers of its feed never got 57 of 6,602 reports, from 3 of 12 such changes.

**Cause.** Until it votes, a monitor reads at a voter, which had to be only as far as the state that it had last passed on. But the monitor's own new replica feeds its view too, and can be further,
above all if that voter is the one that was removed. The voter gave an empty page, and the feed stepped to the view's end.

**Fix.** Either way of reading now waits for the latest state from both.

**Tests.** `PromotionTest`, seen failing, and `lab/finds/run tell-8`. A first form of the test always swapped the same two monitors, and passed without the fix.

**Cost.** A read at a voter that has been removed fails after 2 s, and its client asks again.
