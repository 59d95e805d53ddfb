# page-45: a cleared set's history could not be reached

**Found by** the test of the web page.

**How it showed.** The set left the list, and only its address led to it.

**Cause.** The API listed only installed sets.

**Fix.** `sets?cleared=true` adds the others, from the ledger's histories. The removed rules' tags would have named most of them with no new query, but only 400 are kept.

**Test.** "a cleared set still leads to its history" in `web/test/sets.test.js`, seen failing.
