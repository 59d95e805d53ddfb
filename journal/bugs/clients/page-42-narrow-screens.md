# page-42: tabs and last columns ran off the side

**Found by** the test of the web page.

**How it showed.** Below 502 px the tabs did, and a long note pushed a table's last columns out.

**Cause.** Neither could wrap.

**Fix.** Both do.

**Test.** "neither a long note nor the tabs run off the side" in `web/test/lists.js`, seen failing.
