# Quiet reports paged when a lost monitor handed them back (quiet-reports-page-on-return)

**Found by** a tester's record of requests.

**How it showed.** 28 reports had been acknowledged as muted or shadow in time that a recovery gave up. They came back with no `triage`, and the webhook got them all. Reports that had alerted could come back quiet, and all had a new `acknowledgedAt`.

**Cause.** The merge stated them as new findings, so they were judged by the present marks. The mute that had made them quiet never comes back by itself.

**Fix.** They go back with their triage and their time. Only one that was still `waiting` is judged anew.

**What the fix broke.** A report that came back as `regressed` was not counted for its mark, so its group still read as resolved. A second tester found that within minutes. One that has alerted now counts as a new one would.

**Tests.** `lab/finds/run quiet-reports-page-on-return returned-regression-stays-resolved`, and `QuietReportsTest`.
