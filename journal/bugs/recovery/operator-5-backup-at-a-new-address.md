# A backup at a new address was passed over

Found as operator-5 by the examination of the operator's tools.

**How it showed.** The backup was put on a monitor with a new address. `monitors recover --without OLD` succeeded, and the four empty monitors founded
a new cluster with no reports. With five new addresses the command was refused, with the advice to run it.

**Cause.** `Recovery.plan` took the list of voters from the best copy, but the source only from among those voters, and gave lost seats only to empty
monitors. A monitor with data also did not tell the others where it was.

**Fix.** Every monitor says where it is. On the operator's word, the holder of the best copy gets a seat first: a lost one, or else that of the voter with the
least data, which stays a member. The second case is a backup on a monitor that had no vote. Without the operator's word, empty voters beside a monitor with data wait.

**What remains.** Five empty monitors that are the first five of `--cluster`, and have not yet heard from the holder, found a new cluster, as at any first start.
The manual therefore says to put the backup on one of those five.

**Tests.** `ForcedRecoveryTest`: `aBackupRestoresOntoNewAddresses` and `aBackupRestoresOntoAMonitorThatHadNoVote`. **Cost.** None.
