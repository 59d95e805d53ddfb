# admitted-25: a webhook is told that a resolved bug is back, for reports of another group

**Found by** the test of the stated limits.

**How it showed.** 3 of 3 late payments were posted as "violated in a group that was resolved", and then grew into the group of late payments.

**Cause.** `ReportTriage` calls a report `regressed` at once, though a late match can move it for 10 s more.

**It is open.** The report should alert at once as an ordinary one, and become `regressed` when `WaitingReports` ends its wait. But `TeamsTest`, `QuietReportsTest` and the find `teams` all demand `regressed` sooner, so they must be replaced with the fix. `lab/finds/run admitted-25` shows it.
