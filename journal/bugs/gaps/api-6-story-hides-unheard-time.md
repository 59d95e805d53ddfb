# A story has no loss for time in which a JVM ran unheard (api-6)

**Found by** the test of the API and the commands.

**How it showed.** All monitors were restarted while two JVMs ran. Both stories said "No events", with no `LOSS`, though stored gaps covered their times.

**Cause.** Losses came from the notices in the slices that the story read. A late joiner's notice is in a later slice, and an outage has none.

**Fix.** `Missing` adds every stored gap of missing records, at any age, and joins it with its notice in one line. A silence is left to the log, which knows whether the records came after all.

**Cost.** A story reads the gaps of its whole time, one at a time. With no rule on there is no gap, so there only the notices count.

**Test.** `StoryTest.aStoredGapOfMissingRecordsIsALoss`; `lab/finds/run api-6`.
