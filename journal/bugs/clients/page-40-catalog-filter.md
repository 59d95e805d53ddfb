# page-40: the catalog did not find a pattern as a rule writes it

**Found by** the test of the web page.

**How it showed.** "Dock sends DockRelease" gave "0 patterns".

**Cause.** The filter searched a line with the class's whole name after the verb.

**Fix.** It searches the pattern with each ending of that name, and its fields in brackets.

**Test.** "the catalog finds a pattern as a rule writes it" in `web/test/lists.js`, seen failing.
