# noted-1: a restore threw away what the agents had spooled

**Found by** reading the manual's limits.

**How it showed.** A JVM broke a rule while all disks were lost, and ran on through the restore. Its agent held the records, and no report came.

**Cause.** Since [operator-1](operator-1-restore.md), a restore disowns every node at its first hello, and its agent then clears its spool. Checking began at the recovery.

**Fix.** A node that the backup has, with a plan that the backup has, is first welcomed under its old history's id. It hands in its batches up to the recovery (`Salvage`), and is then disowned as before. The agent needed no change.
Once such a node has ended, each partition makes a late pass from an empty state, at most 10 minutes before the recovery. With five monitors and two shops, 28 of 28 violations of the time without disks were reported, and no correct flow was.

| Danger | Guard |
|---|---|
| The ids of newer nodes are given out again, so a chain could pass through another JVM's record | The first batch that names a newer node ends the handing in. The rest is that node's loss |
| A node only sends to a newer peer, whose events then count as absent | The handing in begins at a batch that lists all the node's peers |
| A newer JVM is reached by a call or a topic | That time counts as an outage, as the time until `nodes all-back` does |
| The recovery's gap is called checked, though unknown JVMs ran in it | That pass vouches for no gap that begins before the recovery |
| A quiet node's spool holds hours, which delays its joining | Its mark is moved on, and it connects again |

**A wrong first try.** The pass took all the lost time for forgotten. That is safe with none of the second and third guards, and reported `never` rules. But it can report no missing event, so the script still failed.

**Not chosen.** Beginning the first pass earlier would hold the present up for each restore, also where no spool can be used.

**Cost.** A JVM joins anew only after it has sent its spool, and what it does between the recovery and then is a gap, as before.

**What is left (noted-1-newer).** A newer JVM's batches bear an id that another may have by now, and a newer plan's bear a version that may mean other rules. To use them, every batch would have to be rewritten, and the ledger would have to take a node that joined in the past. That was not built.
A dead JVM's files do not say when its plan was applied, so nothing shows that the backup has it.

**Tests.** `RestoreTest.whatANodeOfTheBackupHasSpooledIsChecked`, `SalvageTest`, and `lab/finds/run noted-1`.
