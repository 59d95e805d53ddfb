# quorum-4: a leader that only some followers could call kept the lead

**Found by** the examination that tried to break the [fix of quorum-3](quorum-3-leader-cannot-be-called.md).

**How it showed.** Three of the four followers could not call the leader's ledger port. They served nothing and stored nothing, and their share went under gaps.

**Cause.** The leader asked the voters whether their writes were stalled only once no write at all had come for 2 s.

**Fix.** It asks once a second. If one is stalled, it asks each voter which others it can call, twice. If the stalled one could not call the leader either time, the lead goes to the voter that is in two-way
touch with most, provided that those are more than the leader has. That number only rises, so the lead comes to rest whatever is cut.

**Not chosen.** Resigning when most are stalled leaves two of four shut out. Resigning when any is would pass the lead round for ever if one monitor can call nobody. Relaying writes through a third monitor
would not let a restarted one ask for its vote.

**Tests.** `MajorityTest.soDoesOneThatOnlySomeCanCall`, `CallersTest` and `lab/finds/run quorum-4`. **Cost.** One call a second to each voter.
