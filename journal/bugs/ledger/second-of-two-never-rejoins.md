# The second of two monitors that died together never rejoined

**Found by** a tester of the operator's tools, on 0.8.0.

**How it showed.** Two monitors died at once. One returned and came to lead. The other then said "catching up" for as long as anyone waited.

**Cause.** The leader's log began just after the other's store, and it no longer knew the term of the entry before. So Ratis sent a notice to install a snapshot in place of entries, and the follower's Ratis answered that it needed none, a hundred times a second.

**Fix.** After 20 such answers with no entries between, the follower takes the notice to begin one entry later, and so copies the leader's database (`GuardedGrpc`). To remember that one term in the leader would spare the copy, but not where a purge has cut the log at that very entry.

**Tests.** `RejoinTest`, and `lab/finds/run second-of-two-never-rejoins`. **Cost.** One copy of the database in that case.
