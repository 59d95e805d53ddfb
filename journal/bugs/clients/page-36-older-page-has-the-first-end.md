# page-36: each page of a story gave the first page's end

**Found by** the test of the web page.

**How it showed.** An older page of a busy actor claimed to reach up to the present, and repeated the newer pages' losses.

**Cause.** `Telling` answered with the end of the whole search.

**Fix.** A page ends where the newer one begins.

**Test.** `StoryTest.anOlderPageEndsWhereTheNewerBegins`, seen failing, and "a busy actor comes in pages" in `web/test/story.js`.
