# page-28: a mute's badge outlasted its end

**Found by** the test of the web page.

**How it showed.** On a quiet cluster, "Muted" stood 92 s after the end.

**Cause.** The list asks again only after something is stored, and nothing is stored when a mute ends.

**Fix.** It also asks when the cluster's time passes the end of a mute that it shows.

**Test.** "a mute's badge goes at its end" in `web/test/lists.js`, seen failing.
