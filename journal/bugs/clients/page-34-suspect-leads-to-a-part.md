# page-34: a suspect led to a part of its gap, and not to the loss

**Found by** the test of the web page.

**How it showed.** "Its gap" of a lost machine's suspect said "Length 7.3 ms, Nodes all".

**Cause.** The link took the gap that stores the suspect.

**Fix.** It takes `hangsOn.gap`, as the list does, and the sentence names the node and the time of its loss.

**Test.** "a suspect names its loss's time" in `web/test/lists.js`, seen failing.
