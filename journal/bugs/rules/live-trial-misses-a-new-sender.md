# A live trial missed a sender that came during it

**Found by** a tester of 0.8.0.

**How it showed.** An installed rule named `Dock sends Pay`, and `rules try --for` named `any sends Pay`. A clerk then sent its first Pay, which was not recorded. Ten correct flows were called violated.

**Cause.** The trial took the catalog of its start for all that would happen.

**Fix.** A live trial trusts only what installed rules name. Any trial holds its rules against the catalog again at its end, and looks up a class that it does not know. See [what a trial must know](../../decisions/what-a-trial-must-know.md).

**Test.** `RuleTrialTest`: `aLiveTrialTrustsNoCatalogSinceANewSenderMayCome` and `aSenderThatTheCatalogGainsDuringATrialCounts`.

**Cost.** Some live trials are refused, with advice.
