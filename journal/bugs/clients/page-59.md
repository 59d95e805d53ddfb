# page-59: the catalog's rows were no valid patterns

**Found by** a tester, in Chromium.

**How it showed.** "Payment fails with ..." was refused by the compiler. So were "leaves unhandled Pay" and a kind with a hyphen.

**Cause.** The page had its own wording.

**Fix.** It writes them as the command does. The map also says when its drawing leaves kinds out.

**Tests.** In `web/test/keeping.js`: "the catalog writes valid patterns, and keeps its filter after Back", and "a map says that its drawing lacks kinds, and its address keeps its time".
