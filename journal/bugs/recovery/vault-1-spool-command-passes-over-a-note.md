# vault-1: the spool command passed over a note

**Found by** the test of attic-1's fix.

**How it showed.** `causeline spool` gave no gap for a JVM that never reached a monitor, if that JVM's `spool` folder had no free inode. Another agent did.

**Cause.** The note then lies in `/dev/shm`, where only the finder's own user's notes counted. The command serves all users, and so names none.

**Fix.** It takes a note from its own user, from the folder's owner, and from anybody if anybody may write to the folder. Such a user could have put the note in the folder itself.
Its own user alone would have passed the find, but not a command that runs as root beside applications that do not.

**Tests.** `DeadNodeSearchTest.aNoteThatItsFolderRefusesIsToldOnlyByAFinderWithThatFolder`, and `lab/finds/run vault-1`.
