# A spool folder that takes no file hid a whole run (attic-1)

**Found by** the test of disks with no free inode.

**How it showed.** A JVM started out of the monitors' reach, broke a rule and was killed. Its spool's disk had no free inode. A successor later had room, and there was neither a report nor a gap.

**Cause.** The note of [an unheard run](noted-6-no-trace.md) had only one place.

**Fix.** While the spool folder refuses the note, for whatever reason, it lies in the shared memory. Its name there ends with a checksum of the folder's path, and only an agent of the same user and folder tells of it. Any other may belong to another cluster.

**Not chosen.** The note could go into the blank ring. But blank rings are removed to make room, and a JVM whose agent has no process has none.

**Cost.** One more listing of a folder each second. If the shared memory goes too, nothing is left of the run, as in noted-6.

**Tests.** `DeadNodeSearchTest.aNoteThatItsFolderRefusesIsToldOnlyByAFinderWithThatFolder`, and `lab/finds/run attic-1`.
