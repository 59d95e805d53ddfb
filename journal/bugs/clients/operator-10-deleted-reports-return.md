# Deleted reports came back

Found three times: as operator-10 by the examination of the operator's tools, as clients-6 by that of the clients, and as history-8 by the one who checked a record of requests.

**How it showed.** Reports were deleted, and then a silent node returned or a monitor died. Up to all of them were stored again.

**Cause.** Late checking and a takeover find reports again, and rely on the ledger to know them by id. A deletion left no trace.

**Fix.** `DeletedReports` keeps a mark for each, which also stops it from returning as a suspect. No age is safe for dropping a mark, since a node can return after any time. So old marks
are folded into one time for each rule. A report from before that time may or may not be a deleted one, and a gap is stored in its place.

**A wrong first version** was found as store-1 by an examination of this fix. It dropped such a report without a word, on the ground that a late violation is under a gap already. But the late pass
then marks that gap as checked. It also let retention move the time directly, to save marks, on the ground that retention would delete an older report anyway. That is false once the limit is
lifted: 20 of 20 late violations got no report.

An entry of the old format can now do more than it did under the old release. At an upgrade, a monitor that caught up from the log's tail would then differ from one that had applied those
entries before. So the first start after a change of format copies the database.

**Tests.** `DeletedReportsTest`. `DiskTest` stored reports again that it had deleted, and now stores others; its bound on the space after a deletion allows for the marks.

**Cost.** Up to 100,000 marks of about 45 bytes. After more deletions than 50,000, a very late violation of the same rule may get a gap and no report. One copy of the database at the upgrade.
