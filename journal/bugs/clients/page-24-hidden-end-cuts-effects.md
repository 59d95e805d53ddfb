# page-24: a hidden end cut an event's effects

**Found by** the test of the web page.

**How it showed.** After "This actor until then", "Its effects" of the trigger showed that event alone, with no note. Changing Since dropped the end.

**Cause.** `Telling` sought effects only up to the story's `to`, and the form had no field for it.

**Fix.** Effects are sought for a minute past the end, and a note says where that search stopped. Up to the present would read hours of archive for an old story. The form shows the end, and drops it only for another key or actor.

**Test.** `StoryTest.effectsAreSoughtPastTheStorysEnd`, and "a story's end is in its form" in `web/test/story.js`, seen failing.
