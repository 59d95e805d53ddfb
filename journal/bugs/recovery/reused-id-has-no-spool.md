# After a rollback, a node with a dead one's id could not use the spool folder

**Found by** the test of the fixes to restores, once.

**How it showed.** An agent warned `cannot use the spool folder: FileAlreadyExistsException`. While the dead node's file lay there, a kill would have lost its unconfirmed records.

**Cause.** A spool's name was its node's id and its cluster's. Monitors that are rolled back give the same id out again. The new node's ring also named the dead node's file as its own.

**Fix.** The name has the run's token in place of the cluster's id. Finders read whose a file is from its label, so they still ship files with the old names.

**Cost.** A file with an old name and a damaged label is no longer matched to its ring.

**Test.** `SpoolFolderTest.aNodeWithADeadOnesIdHasAFileOfItsOwn`.
