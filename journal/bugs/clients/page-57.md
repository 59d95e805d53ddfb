# page-57: a killed node's count came and went

**Found by** a tester, in Chromium.

**How it showed.** After `nodes gone` the row's count vanished for about 45 s, and once read 4 beside 24 suspects. The gap's own screen had no count, and 822 parts that the command sums in 12 lines.

**Cause.** A closed incident had no count until all of its time was counted, and its parts reach a window's length ahead. In its place the page showed one part's own number, of the key ranges that had been checked late.

**Fix.** The page and the command say "so far" until then, as for an open one. The gap's screen has the count, and the parts by rule.
The page reads gaps without their keys, so it could not tell which parts name triggers. The API now says `listsKeys`.

**Tests.** `web/test/agree.test.js`, and in `web/test/lists.js` "an incident's row counts each trigger once, however many parts it lies under".
