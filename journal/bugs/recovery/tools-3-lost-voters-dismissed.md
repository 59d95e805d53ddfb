# A recovery dismissed lost voters that it did not need to (tools-3)

**Found by** the examination of the operator's tools, tools-3.

**How it showed.** Six monitors were recovered without two voters, from three intact disks. One of the two then said that it was not one of the cluster's.

**Cause.** `Recovery` gave every absent seat to a member without a vote, or to an empty monitor, if there was one.

**Fix.** Nobody is enlisted while a majority of the seats has intact disks, unless the best data lies on a monitor that has no seat. That is what the manual says.

**Tests.** `EnlistingTest`, seen failing, and `lab/finds/run tools-3`.

**Cost.** Such a cluster has three running voters until the lost ones return or are replaced, as a cluster of five has.
