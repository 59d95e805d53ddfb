# page-29: a fault was shown with the times of its widest rule

**Found by** the test of the web page.

**How it showed.** A pause of 20 s was listed as 92.6 s, from 72 s too early, beside "20 rules".

**Cause.** The row merged all parts of the incident, and one rule's long window reached far back.

**Fix.** The row has the times of the part that names the fault, as `gaps` does. A line below it names the rules that reach further, and how far.

**Test.** "an incident's row has the fault's own times" in `web/test/lists.js`, seen failing.
