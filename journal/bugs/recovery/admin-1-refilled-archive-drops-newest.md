# admin-1: an archive that was refilled dropped its newest slices first

**Found by** the test of the operator's tools.

**How it showed.** One monitor got a new disk, its archive filled, and two others stopped. 7 of 26 violations were reported, though every `archiveSeconds` reached back to their acks.

**Cause.** Slices are fetched newest first, and volumes were dropped in the order of their writing. Fetched slices also outlived `--archive-hours`.

**Fix.** The volume whose slices end earliest goes first, and a catalog notes for each slice whether it is gone.
That alone would not do: new slices keep coming during a refill, so every volume would end at the time of its writing. Fetched slices therefore have volumes of their own, each over a short stretch of time.
`archiveSeconds` never reaches past a slice that was dropped for room since the monitor's start.

**Cost.** A volume's slices no longer have consecutive serials, so each states its own, in a new format. Old volumes are read as before.

**Tests.** `ArchiveCopiesTest.anArchiveThatWasRefilledDropsItsOldestSlicesFirstAndSaysHowFarItReaches`, `fetchedSlicesExpireByTheirOwnAge`, and `lab/finds/run admin-1`.
