# A report left out that it assumed no outside order

**Found by** the script of K6a, in a run of all the finds. It stopped at a report with no `assumptions`.

**How it showed.** The main thread started a thread for each line of input. A release that came after its payment by way of the outside was reported, as it must be, but did not say what it assumed.

**Cause.** Since the [fix of agent-19](../futures/agent-19-threads-and-tasks.md), a thread is a task, so the root is its starter's built-in send. Such sends share one record while it is fresh. That is meant to
be 1 ms, but by a coarse clock, and was 18 ms here. So the root seemed earlier than the payment. By the code, tasks that a thread gave to an executor had the same fault before.

**Fix.** A root that shares a record is taken to be as late as its receive, and at most 1 s later than the record.

**A wrong guess.** We first allowed for shared `ROOT` records alone. The test failed, because a thread shares whichever record was its last.

**Cost.** A report can name the assumption needlessly, and then warns where it would have paged.

**Test.** `ReportContentTest.aTaskWhoseRootSharesAnEarlierRecordStillAssumesNoOutsideOrder`, seen failing, and `lab/finds/run K6a`.
