# page-25: a story hid that it had older records

**Found by** the test of the web page.

**How it showed.** A key's last two minutes had three `held`, and nothing said that its violation could lie before them.

**Cause.** Only a story with no event had the note.

**Fix.** The last page of any story has it, if records reach further back. The page has a link that searches them.

**Test.** `StoryTest.aStoryWithEventsSaysThatOlderRecordsWereNotSearched`, and "a key's events reach back to its old report, and from there to all records" in `web/test/story.js`, seen failing.
