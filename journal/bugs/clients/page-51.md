# page-51: the page said that a missing message came late

**Found by** a tester, in Chromium.

**How it showed.** A report had "undefined with 73607 came 2.1 s after the trigger", though nothing had come.

**Cause.** An actor's stop has no message, and the empty word was among those of the pattern. A send of the right message also passed for its receive.

**Fix.** The event's verb and message must be the pattern's, and the sentence says who did what.

**Tests.** In `web/test/keeping.js`: "neither a stop nor another event of the message passes for the one that is missing".
