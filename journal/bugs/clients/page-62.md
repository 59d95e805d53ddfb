# page-62: a copied link did not keep what was shown

**Found by** a tester, in Chromium.

**How it showed.** It lost the diagram, the whole chain and the map's time.

**Cause.** They were not in the address.

**Fix.** They are.

**Tests.** Those of page-59 and page-61.
