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

**What was left (noted-1-newer).** A newer JVM's batches bear an id that another may have by now, and a newer plan's bear a version that may mean other rules. To use them, every batch would have to be rewritten, and the ledger would have to take a node that joined in the past. That was not built.
A dead JVM's files do not say when its plan was applied, so nothing shows that the backup has it.

**Tests.** `RestoreTest.whatANodeHasSpooledIsChecked`, `SalvageTest`, and `lab/finds/run noted-1`.

## A JVM that is newer than the backup (noted-1-newer)

The reason above was wrong: a forced recovery skips 10,000 node ids, so no batch needs rewriting. With last night's backup and a deploy since, every JVM is of this kind.

The ledger now lists such a node again under its own id, if its plan's version and date are the backup's, for 10 minutes after the recovery. It counts as silent since the lost time began, and hands in its spool as a node of the backup does.

| Danger | Guard |
|---|---|
| "Known" was every id up to the highest listed, which would now take in newer nodes that are not back | An id is known if the backup had given it out, or it is listed |
| Two newer peers return a moment apart, and the first would stop at the second's id | For 10 s after the recovery, it connects again instead. That delays its new node only if a newer peer is missing |
| A slice was linked for an earlier spool, and so does not say that this node's records are missing | A slice is sealed anew when the roster gains a node of its time. This was read from the code, and has no test |

**Tests.** `RestoreTest.whatANodeHasSpooledIsChecked`, `SalvageTest`, and the finds `noted-1-newer` and `noted-1-newer-load`.

## A JVM that has ended, and a peer that does not return (noted-1-ended)

**An ended JVM.** Each batch in a spool's file, and the ring's heading, now name the latest plan and its date. For 10 minutes after a recovery, a finder offers the files of another history before it tells of them as a loss.
The monitors take them as they take a running JVM's, and end the node themselves if it ran past the recovery. A file begins at the last batch that lists the node's peers once no monitor is connected. Otherwise a short spool would have none, and nothing of it could be used.

**A missing peer.** The ledger lists a stand-in under its id: gone as of the recovery, and lost since the first batch that names it. If the peer or its spool turns up later, it takes that place. So the wait of 10 s for peers is gone.

| Not chosen | Why not |
|---|---|
| Mark the batches as those of a node with a peer that has no agent | It touches every node, could not be taken back, and a cause on a node that no roster lists passes for an old one |
| A silent stand-in | Its gap would stay open until somebody ran `nodes gone` for a node that they had never seen |

**Found on the way, from the code.** A slice that had all listed nodes counted as whole for good: in its owner's memory, the key owners' directories, their kept cells and the archives. A newer node that returned after the first late pass was
then missing from it with no loss, which could give a false report. With ended JVMs that order is the usual one. Slices from before a recovery are now sealed anew when the roster gains a node, and are not archived while it can.
The price is that no story reaches them once the log has dropped them. A stand-in has never said its ties, so its loss also touches nodes that never met it.

**What cannot be done.** A spool that was recorded under rules which the backup lacks stays under the gap. The agent has only a plan of what to capture, and the rules' text was on the lost disks.

**Tests.** `lab/finds/run noted-1-ended noted-1-ended-peer`, and `SalvageTest`.
