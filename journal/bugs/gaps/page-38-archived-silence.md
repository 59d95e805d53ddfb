# page-38: a story from the archive had losses that were none

**Found by** the test of the web page.

**How it showed.** After `down` and `up`, a dead node had two `LOSS` lines, and a paused one had a line though its records had all come. It repeated with the command on three monitors.

**Cause.** The archive keeps no batch that holds only a loss, so for archived time `Missing` believed every stored gap of a silence, beside what the slices lacked.

**Fix.** A silence that was checked late in every key range, with nothing left, is no loss. One for which the slices lack that node is joined with their line.

The first idea was to trust the archive's list of lacking nodes alone. But a node that returns with nothing but a loss is not on that list.

**Test.** `StoryTest.anArchivedSilenceIsOneLossUnlessItsRecordsCameAfterAll`, seen failing.
