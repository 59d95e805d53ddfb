# page-54: a trial on the page did not name a misspelling

**Found by** a tester, in Chromium.

**How it showed.** `RequestRelease(shipmnt: s)` got the advice to install `show shipmnt`, and `receives` for `sends` only "No trigger".

**Cause.** The command checked the file against the catalog by itself.

**Fix.** The monitor gives the same `warnings` with its answer, and the page shows them first.

**Tests.** `lab/finds/run page-54`, and in `web/test/keeping.js` "a trial shows the catalog's warnings".
