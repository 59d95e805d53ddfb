# An upgrade never ends on disks that the archives have filled (cellar-6)

**Found by** the test of the upgrade from 0.6.0.

**How it showed.** Three monitors had 419 MB of reports, an archive of 304 MB and 330 MB free, which is about what an archive leaves of such a disk. `status` did not warn of it. After the upgrade two of them logged `No space left on device` again and again. Nothing was served, the archives kept their size, and `status` at times advised `monitors recover`.

**Cause.** After a change of format, all but the proposer copy the whole database beside their own (`Founding.tailOf`). `DiskArchive.room` leaves a fixed amount free, whatever the database's size, and a failed copy is deleted before the shortage has lasted. This was read from the code.

**A fix that was undone.** An offer of the database states its size. Every copy waits for that much room first, also that of a monitor which is far behind or takes a free vote. The archive drops its oldest volumes until the rest of the copy fits (`Archive.dropOwed`), and fetches its share again afterwards.
It drops nothing if all of it would be too little. The monitor then says how much it needs, and no longer fills the disk with a copy that must fail. A monitor with no ledger has not opened its archive, so `DiskArchive.trim` does the same there.

In the find, two archives went from 303 MB to 1 MB, and had 304 MB again 27 s later.

| Other option | Why not |
|---|---|
| The archive always leaves the database's size free | 0.6.0 has filled the disks already |
| A monitor deletes its own database first | For a time the reports would be on one disk |

**Why it was undone (vault-4).** It passed over the guard for brief shortages. When another program filled the disks for 25 s of an upgrade, two of three archives were emptied, and 3 of 10 old stories were gone.
Lost records are worse than an upgrade that waits for room.

**The fix.** The same, but `LedgerClaim` lets the archive owe nothing until the room has been lacking for 30 s. The ledger wants nothing for a moment between two tries, which does not start the count again. A moment with enough room does,
so a brief shortage in the middle of a long copy costs no slices either.

**Cost.** Such an upgrade takes 30 s longer. All monitors but the proposer drop their oldest volumes at once, so an old slice that the proposer lacks can lose all its copies. It is then a loss, as any slice that no archive holds.

**Tests.** `DiskArchiveTest`, `lab/finds/run cellar-6` and `lab/finds/run vault-4`.

Both costs were later found to be bugs, and an upgrade now [needs no such room](../../decisions/patching-a-database.md).
