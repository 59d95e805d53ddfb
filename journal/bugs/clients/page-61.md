# page-61: the list form of a chain showed no nodes

**Found by** a tester, in Chromium.

**How it showed.** Only the diagram had them.

**Cause.** The row had no place for one.

**Fix.** Each row ends with its node.

**Tests.** In `web/test/keeping.js`: "a list shows nodes, a diagram the ends of long ids, and a link keeps the form".
