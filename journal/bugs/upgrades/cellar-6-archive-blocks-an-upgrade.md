# An upgrade never ends on disks that the archives have filled (cellar-6)

**Found by** the test of the upgrade from 0.6.0.

**How it showed.** Three monitors had 419 MB of reports, an archive of 304 MB and 330 MB free, which is about what an archive leaves of such a disk. `status` did not warn of it. After the upgrade two of them logged `No space left on device` again and again. Nothing was served, the archives kept their size, and `status` at times advised `monitors recover`.

**Cause.** After a change of format, all but the proposer copy the whole database beside their own (`Founding.tailOf`). `DiskArchive.room` leaves a fixed amount free, whatever the database's size, and a failed copy is deleted before the shortage has lasted. This was read from the code.

**State.** Open. No fix has been tried. `lab/finds/run cellar-6` shows it.
