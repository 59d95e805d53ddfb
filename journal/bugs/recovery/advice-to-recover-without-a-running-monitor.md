# `status` advised recovering without the one monitor that had the data

**Found by** the runs of cellar-6, and again by a tester in large-ledger-never-gets-room.

**How it showed.** During an upgrade, `status` at times said to run `monitors recover --without` a monitor that was up, and that alone had the upgraded data.

**Cause.** A monitor counted as absent unless its ledger answered. The ledger's port was closed while it checked its database, between two instances, and on a full disk.

**Fix.** The port opens before the check, and a refusal from it counts as a sign of life. So do the monitor's heartbeats. While any absent voter shows such a sign, `status` names it and gives no such advice, and `monitors recover` refuses to go without it. On starved cores the advice still came and went, as single calls timed out, so it is also held back for 10 s after a voter last answered (`SurveyTest`).

**Test.** `DiskTest.nobodyIsAdvisedOrAllowedToRecoverWithoutAMonitorThatRuns`. **Cost.** A monitor whose disk is dead must be stopped before a recovery without it.

## stranger-blocks-a-recovery

A tester found that this fix refused a recovery without a monitor that ran on another cluster's data, since its heartbeats showed it to be up. One whose last standing was of another cluster now counts as down, whatever else is heard of it. `DiskTest.anotherClustersDataIsNeitherUsedNorOverwritten` and `lab/finds/run stranger-blocks-a-recovery` show it.
