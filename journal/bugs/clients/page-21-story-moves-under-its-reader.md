# page-21: a busy actor's story changed under its reader

**Found by** the test of the web page.

**How it showed.** Two seconds after a story had come, "Its causes" gave "no event of this story has the id".

**Cause.** The link repeated the query, which meant the latest events, and those were others by then.

**Fix.** A story's links carry the times of its answer. That first fix left the story's own address, so Back and a copied link still showed newer events. The page now adds the answer's `to` to its address. The form keeps what was typed, so searching again gives the present.

**Test.** "an event's causes are sought in the time of the story that showed it" and "Back and a copied address show the same story" in `web/test/story.js`, both seen failing.
