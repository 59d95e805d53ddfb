# One short disk stops the replacement of monitors (shelf-1)

**Found by** the test of the fixes to stories and archives.

**How it showed.** One of five disks had 280 MB free. After 30 s, `steady` gave 503 on every monitor. One replacement still ended, but the next one, of the monitor with that disk, waited until room was made. Its archive was empty.

**Cause.** With 1.25 to 2 times the reserve free, `ArchiveRoom.make` lets each slice be written and then drops it. Each drop counts as a change, so `ArchiveRepair` begins a new round and never has its share. The first replacement passes on what `Succession` was told before the shortage.

**Fix.** Only the drops that empty the archive count. Later slices go in the turn in which they came, so no count has seen them, and the count of new slices orders their copies elsewhere.

**Why no test had it.** The test's disk refused writes as soon as it was short. A real one has a margin between the two.

**Cost.** None.

**Tests.** `ArchiveCopiesTest.aDiskThatKeepsNothingCostsNoCopyAndKeepsNoOneWaiting`, seen failing, and `lab/finds/run shelf-1`.
