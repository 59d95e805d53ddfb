# kept-6: a copy that took longer than the log reached never ended

**Found by** the review of the ledger, as its lead 1. Shown on three real ledgers in one process, behind a slow link, and not on separate processes.

**How it showed.** A wiped monitor copied the database, found that the leader's log had moved on, and copied it again, for as long as the test waited.

**Cause.** The leader cut its log whatever a follower needed.

**Fix.** It cuts nothing while a copy is on offer, and for three times as long afterwards, in which the copier checks the files and takes the entries since. It does cut if its disk is nearly full.

**Not chosen.** Ratis can keep the log for its slowest follower, but a copier is no follower yet, and a dead one would keep it for ever. Copying only the new files would still read the whole database at each try.

**Test.** `LargeLedgerTest`. **Cost.** The log grows during a copy.
