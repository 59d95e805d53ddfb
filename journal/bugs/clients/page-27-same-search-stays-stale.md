# page-27: the same search again showed the old verdicts

**Found by** the test of the web page.

**How it showed.** A trigger stayed `open` after the command said `violated`.

**Cause.** The address did not change, so the screen was not opened again, and its story was loaded only once.

**Fix.** Both forms use `go`, which opens the same address afresh.

**Test.** "the same search again gives the present story" in `web/test/story.js`, seen failing.
