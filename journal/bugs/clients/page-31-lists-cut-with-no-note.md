# page-31: two lists were cut with no note

**Found by** the test of the web page.

**How it showed.** A search showed 25 of 166 suspects, and a gap said "225 more parts" above 200 rows.

**Cause.** The first dropped the answer's `next`, and the second had a limit and no sentence.

**Fix.** Both say so, and the first leads to all matching suspects.

**Test.** "a list of suspects or of parts that is cut says so" in `web/test/lists.js`, seen failing.
