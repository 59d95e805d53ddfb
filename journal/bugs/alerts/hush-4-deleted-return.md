# A group stays `resolved` if the report of its bug's return is deleted at once (hush-4)

**Found by** a reading of the fix to admitted-25, which caused it.

**How it showed.** A group was resolved, its bug came back, and that report was deleted within 15 s. The group still said `resolved`.

**Cause.** A return is counted only when its report has stopped growing, and `ReportWriter.endWaits` passed over deleted reports.

**Fix.** `DeletedReturns` keeps such a report's shape, which holds no values, until its wait is over. Late matches still move the shape, and it then counts for the group in which it has ended. Only entries of format 9 do this.
To count the return at the deletion is simpler, but is admitted-25 again: the report may only be passing through.

**Work with no bound.** `endWaits` also took all waits that were over, in one command. After an outage in a flood that is 15 s of reports.
A command now ends at most 500, or as many as it brings reports. With only a fixed limit, a flood could fill the queue faster than it empties.

**Cost.** One more read for each repeat of a deleted report.

**Tests.** In `QuietReportsTest`, `aReportThatIsDeletedWhileItGrowsIsAReturnOfTheGroupInWhichItEnds` and `oneCommandEndsALimitedNumberOfWaitsButAFloodEndsAsManyAsItBrings`, both seen failing. `lab/finds/run hush-4`.
