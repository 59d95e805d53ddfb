# page-39: Rules did not mark a rule that is off, or explain its count

**Found by** the test of the web page.

**How it showed.** A rule that was off looked like any other, and a concurrency rule had 64 under "Violated" with 32 reports.

**Cause.** The badge and the sentence were private to the Cluster screen.

**Fix.** Both screens share them.

**Test.** "a key's story keeps its violation while the rule is off, and Rules marks that rule" in `web/test/page.test.js`, seen failing. Its first half is page-22, which the fix of api-11 had mended.
