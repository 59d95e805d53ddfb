# vault-1: spool command passes over a note

**Found by** the test of attic-1's fix. **Open**, with no fix finished.

**How it showed.** `causeline spool` gives no gap for a JVM that never reached a monitor, if that JVM's `spool` folder had no free inode. Another agent does.

**Cause, from the code.** `RingFolders.isOwners` is false for the null owner that the command gives.

**Test.** `lab/finds/run vault-1`, expected to fail.
