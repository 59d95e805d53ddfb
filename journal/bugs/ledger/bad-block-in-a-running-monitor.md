# A leader with a bad block kept an empty monitor out

**Found by** following a tester's lead about damage to a running monitor's files.

**How it showed.** In a test, a table of the leader's database was damaged, and another monitor came back empty. It tried to copy that database for as long as the test waited.

**Cause.** A database was checked only when a Raft instance began. A read or a copy that met the damage failed, and nothing more.

**Fix.** Such a read marks the store. A monitor whose copy fails its check asks the source to check its own, which that does in the background, so a bad disk of the asker's unseats nobody. A marked monitor ends its instance once the others have a majority without it, and then takes a whole database.

**Test.** `DiskTest.aLeaderWithABadBlockGivesWayInsteadOfOfferingItForEver`. **Cost.** None in health.
