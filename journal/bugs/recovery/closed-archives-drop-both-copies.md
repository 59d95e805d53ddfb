# Two closed archives dropped both copies of a slice

**Found by** the work on [patching a database](../../decisions/patching-a-database.md), by reading.

**How it showed.** With `--archive-copies 2`, two monitors each lacked a working ledger and the room for one. Each dropped its oldest volumes, and the slices that only those two had held were gone, though other disks had room.

**Cause.** An archive opened only once its monitor had the ledger. Until then it could neither count its copies nor hand them over.

| Way | Verdict |
|---|---|
| With two copies, a closed archive drops nothing | Two voters would stay out until a person makes room. An upgrade on full disks would never serve |
| The two take turns | The second still cannot hand over what the first has dropped, so it drops the same |
| Each drops another part of its time | Volumes begin and end at different times on each monitor, so the parts overlap |
| A monitor that waits for room follows the ledger as one with no vote does, and so opens its archive | It is a few lines, but needs a leader. In an upgrade, the leader is what waits for the room |
| **Archives talk with no ledger** | Chosen |

We had put the last off, since monitors accept each other by the ledger's lineage. But an archive's files name their lineage, so each message from or to a closed archive now does too.

**Fix.** A `ClosedArchive` is read only if it owes room, or another closed one asks. It counts just the slices that it is about to drop, with the code of the open ones. The others fetch what would have no copy left, whether or not they have a ledger.
A member that has not answered in 30 s is left out, and one whose port refuses at once.

The same mistake was in three more places:

- While any member was down, an open archive that owed room ordered no copies from the others, found nothing to do, and dropped.
- The ledger waited 2 minutes for a hand-over, however large. That time now counts from the last fetch.
- An archive took no copy while its own ledger was being copied, however much room it had.

**A wrong turn.** At first all archives talked that way. It changed the order of the simulation's draws, and two of its fixed seeds then failed with no archive involved:
`LongFlowsTest.noViolationIsMissed` gave a gap for a silence to time that had read as healthy, and in `LateNodesTest.theWaitsForOneNodeAfterAnotherAreOneIncident` a node fell silent. Neither was traced.

**What is left.** If another program fills the disks, an archive still drops after 30 s, whether or not the hand-over is complete. The room is then needed for reports.

**Cost.** The monitors' protocol has version 17. A monitor waits longer for its ledger while its last copies are fetched, at up to 40 MB a second.

**Tests.** `lab/finds/run closed-archives-drop-both-copies`, and `ArchiveCopiesTest`.
