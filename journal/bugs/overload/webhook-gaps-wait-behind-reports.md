# A webhook's gaps waited behind its reports

**Found by** reading the code for the same mistake as in [the feed](gaps-wait-behind-reports.md).

**How it showed.** A receiver that takes small bodies gets one call a second. With 1,500 reports waiting, a new gap was posted only after all of them. Only the overdue gap had a way past.

**Cause.** `Backlog` read the feed once, in order, into one queue.

**Fix.** Gaps are read by their own index, without keys and suspects, from their own cursor, and go to the front of the next call. A call takes 400. Reports go with the last of the gaps that had been read, so gaps that keep coming cannot starve them.
The cursor for gaps may now be ahead of that for reports, so a new leader posts no gap again, and does not start with old ones.

A gap passes no item that is being tried again after a refusal. Each call that is taken ends that trial, so a gap every few seconds would have kept a bad report at the front for good.

**Test.** `WebhookTest.aGapPassesTheReportsThatWait`, and `gapsThatKeepComingKeepNoReportWaiting`.

**A wrong turn.** At first a report went with the first 400 gaps, and so passed the rest, which `ApiTest.aFloodOfGapsDoesNotBlockAWebhookThatTakesAMegabyte` caught. That test was taken to be wrong and was changed.
A second reader showed that it was right, since the manual puts gaps ahead of reports. It is restored, and the new test that asked for the opposite was replaced.

**Cost.** Gaps and reports no longer come in the feed's order. As in 0.8.0, a report waits a second for each 400 gaps before it, of which 10,000 are read at once. A gap still waits for the call that is under way, and for a receiver that fails.

**Small bodies.** If a call had room for only some of the gaps, no report went with the last of them, and newer gaps then took the front again. Reports waited until gaps stopped.
No further gaps are now read until a report that the last ones passed has been posted. That costs a gap one more call. The test is `norDoTheyIfTheyFillEachOfTheReceiversSmallBodies`.
