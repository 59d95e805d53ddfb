# A trial forgot a peer with no agent

**Found by** a tester of 0.8.0.

**How it showed.** The installed rule had an open gap for a peer whose last monitored neighbour had exited. A trial of that time said 10 held, with no gap.

**Cause.** Only the ledger knew of the peer, and the trial took nothing but outages from it.

**Fix.** The ledger keeps the times of such peers, and a trial takes them. See [what a trial must know](../../decisions/what-a-trial-must-know.md).

**Test.** `RuleTrialTest.aJvmThatRanUnheardMayHaveRacedWithTriggersBesideItsTime`, and the find of this name.
