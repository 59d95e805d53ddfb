# record-4: an acknowledged report changed though it gained no match

**Found by** the examination of the core, first in its random runs.

**How it showed.** A forbidden order was reported while one node was silent. After its return all 10 reports went from 3 events to 8 and took new places in the feed, with the same matches. What they gained was true.

**Cause.** `Report.grownWhileStored` merged the whole later copy when every new match was allowed, which also holds when there is none.

**Fix.** A stored report that gains no match stays as it is.

**Tests.** `ReportTest.aStoredReportThatGainsNoMatchStaysAsItIs`, seen failing, and `lab/finds/run record-4`.

**Cost.** Such a report keeps its shorter chain, which says that it is incomplete.
