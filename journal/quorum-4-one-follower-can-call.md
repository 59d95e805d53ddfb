# quorum-4: a leader that only one follower can call keeps the lead (open)

**Found by** the tester who tried to break the [fix of quorum-3](quorum-3-leader-cannot-be-called.md).

**How it shows.** Three of the four followers cannot call the leader's ledger port. They serve nothing and store nothing, and their share goes under gaps.

**Cause.** The leader asks the voters whether their writes are stalled only once no write at all has come for 2 s.

**Left to try.** Ask when any voter has not written for that long, and resign if most of them are stalled. No fix has been tried.

**Test.** `lab/finds/run quorum-4`, expected to fail.
