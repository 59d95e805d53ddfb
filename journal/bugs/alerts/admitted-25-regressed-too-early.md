# admitted-25 (noted-28): a webhook was told that a resolved bug is back, for reports of another group

**Found by** the test of the stated limits.

**How it showed.** 3 of 3 late payments were posted as "violated in a group that was resolved", and then grew into the group of late payments.

**Cause.** `ReportTriage` called a report `regressed` at once, though a late match can move it for 10 s more.

**Fix.** A report that lacks a match alerts at once as an ordinary one, and joins `WaitingReports`. It becomes `regressed`, and is posted again, once 15 s have passed and `checkedThrough` is 10 s past its verdict. The 15 s alone would be a guess from the clock: after a takeover the news of a match comes later. A report that cannot grow, such as a `never` rule's, is `regressed` at once as before. Entries before format 8 do what they did.

| Option | Fault |
|---|---|
| Hold the alert back until the report has stopped growing | The return of a bug would page 15 s late |
| Leave the ledger, and drop the word in the webhook | `reports --follow`, the API and the group's mark would still say it |

**Cost.** A true return is posted twice, and is named about 15 s later. A match that a loss hid, and that is checked late, can still move a `regressed` report, which then loses the word.

**Test.** `QuietReportsTest.aReportThatOnlyPassesThroughAResolvedGroupIsNoRegression`, seen failing. Two other tests of that class, `TeamsTest` and the find `teams` demanded `regressed` of a report that could still grow. They now demand that it alerts at that same moment, and is `regressed` after its wait.
