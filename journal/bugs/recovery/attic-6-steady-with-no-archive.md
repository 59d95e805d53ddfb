# A cluster whose archives stored nothing was steady (attic-6)

**Found by** the test of disks with no free inode.

**How it showed.** None of five archives stored a slice for two minutes. `steady` gave 200, and `status` had no warning.

**Cause.** A count of copies is settled once no archive can take more, so that [a short disk](../membership/shelf-1-short-disk-is-never-steady.md) keeps nobody waiting. The warning about disks goes only by free bytes.

**Fix.** Each monitor has the figure `archiveStopped`, for a write that fails and for a shortage of over 5 s. `status` names those monitors. `steady` refuses if the others are too few for `--archive-copies`.

**Not chosen.** Leaving the count unsettled would stop the replacement of those very monitors.

**Cost.** With that many archives stopped, a rolling restart that waits for `steady` waits until room is made.

**Tests.** `ArchiveCopiesTest.anArchiveSaysThatItIsStoppedWhileItsDiskFailsOrStaysShort`, seen failing, and `lab/finds/run attic-6`.
