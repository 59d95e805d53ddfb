# A trial forgot all but four outages

**Found by** a tester of 0.8.0.

**How it showed.** After four further restarts, 20 releases that had raced with a job in an outage were held, with no gap.

**Cause.** The ledger kept four outages, and ends of peers shared those places. A review also saw that a trial did not widen an outage by the windows of races.

**Fix.** No outage is forgotten, but for those that 0.8.0 already had. See [what a trial must know](../../decisions/what-a-trial-must-know.md).

**Test.** `UnheardTimeTest.noOutageIsForgottenHoweverManyFollow`, and `RuleTrialTest.aJvmThatRanUnheardMayHaveRacedWithTriggersBesideItsTime`.
