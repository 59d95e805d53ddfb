# A story shows one of an event's several races (shelf-2)

**Found by** the test of the fixes to stories and archives.

**How it showed.** A message with five items raced with five others, and its story had a line for one of the five reports. An item's story can so name only another item's violation.

**Cause.** `Trigger.reportKeys` lists an event's first trigger under every element's key. In `Verdicts.addStored` it is then the first of each listing, and each listing's lines replace those of the one before.

**Fix.** The lines of all listings are gathered first.

**Test.** `lab/finds/run shelf-2`, seen failing.
