# page-52: a search after Back missed a new report

**Found by** a tester, in Chromium.

**How it showed.** After a search that found nothing, and Back, a search for a key that had been reported since said "No report fits".

**Cause.** The story below an empty search put its end into the address as the search's `to`, and Back copied that into the form.

**Fix.** The story's times have names of their own in the address.

**Tests.** In `web/test/keeping.js`: "a search that found nothing hides no later report after Back".
