# page-33: a mistaken search for suspects found nothing, with no reason

**Found by** the test of the web page.

**How it showed.** A misspelt rule gave "No suspect fits", and Clear went to Reports.

**Cause.** The screen shared the form of Reports, but not its check, and the form had that address built in.

**Fix.** Both screens use the check and their own address. A removed rule that has only suspects counts as known.

**Test.** "a search for suspects names its mistakes" in `web/test/lists.js`, seen failing.
