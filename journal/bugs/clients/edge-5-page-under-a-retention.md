# Under a retention, the open page missed new reports (edge-5)

**Found by** the examination of the edges of plain use (edge-5).

**How it showed.** At `retention --reports-size`, each new report pushed an old one out. The open page did not list it, and its badge was green.

**Cause.** The page took an unchanged total for no news. Coverage had the same mistake: it read the gaps afresh only once for each pair of totals, so it kept deleted ones.

**Fix.** `status` has the feed's latest `position`, and the list loads when that moves. Coverage also looks at which gap came last.

**Tests.** Two cases in `web/test/truth.js`, and `lab/finds/run edge-5`.

**Cost.** One more field in `status`.
