# page-21: a busy actor's story changed under its reader

**Found by** the test of the web page.

**How it showed.** Two seconds after a story had come, "Its causes" gave "no event of this story has the id".

**Cause.** The link repeated the query, which meant the latest events, and those were others by then.

**Fix.** A story's links carry the times of its answer. Its own address still means the latest events, so Back shows newer ones.

**Test.** "an event's causes are sought in the time of the story that showed it" in `web/test/story.js`, seen failing.
