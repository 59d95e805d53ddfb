# page-37: a padded key was not found, and a key could reverse the text

**Found by** the test of the web page.

**How it showed.** " padded " gave "No events", and U+202E drew the heading backwards.

**Cause.** The forms trimmed every field. Text nodes stop markup, but not the characters that reorder a line.

**Fix.** Keys and actors are sent as typed. `dom.js` escapes those characters in all text, as the command does.

**Cost.** A key that is pasted with a stray space is no longer found. The heading shows it in quotes.

**Test.** "a key keeps its spaces, and cannot reorder the text around it" in `web/test/story.js`, seen failing.
