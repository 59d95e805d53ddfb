# page-23: a violating effect was said to be no trigger

**Found by** the test of the web page.

**How it showed.** "Its effects" of an actor upstream of a violation said that none of these events is a trigger.

**Cause.** A story has verdicts only on its subject's own events, and the sentence spoke for all that were drawn.

**Fix.** The sentence names the subject, and a story with others' events says that those have no verdict here. Judging them too would read the ledger for up to 1,000 more events.

**Test.** "effects on other actors are not said to be no trigger" in `web/test/story.js`, seen failing.
