# keep-5: a full disk or a damaged note hides a run that never joined

**Found by** the test of backups, upgrades and spools, on real monitors.

**How it showed.** Two JVMs reached no monitor, and broke a rule. The disk of the `spool` folder was full only while the first started. One bit of the second's note was flipped. A third JVM with that folder joined, and gave no warning. Neither run had a gap. With a sound disk, both had.

**Cause,** read from the code. `SpoolFolder.noteUnheard` tries once, and `keep` tries again only for a node that has joined. `UnheardRuns.search` passes over a note that fails its checksum.

**Fix.** The note's file name has the node's name, its token and its start by the wall clock. So a note counts even if it is damaged or empty, and a disk with no free block can still take one.
A note that cannot be made is tried again each second, and at the exit. A second copy inside the file would not have outlived a power loss.

**Tests.** `SpoolFolderTest.aNoteThatFailedAtFirstIsTriedAgain`, the emptied case of `DeadNodeSearchTest.aNoteIsToldByOneNodeThoughItsFirstFinderExits`, and `lab/finds/run keep-5`.

**Cost.** A damaged note gives only the first 144 bytes of a node's name.
