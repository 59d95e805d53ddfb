# A queue in place of skips

## The problem

Overload, two deaths, slow machines and a restart all ended alike in 0.7.0. At 7.5 s of lag a partition skipped to the present, and left that time to a late pass.
A skip put every open key in doubt, copied all state, and had everything since judged twice. So the monitors did less just when more was needed.

[An earlier trial](one-controller.md#skipping-or-a-queue) had a plain queue finish sooner, and kept the skip because it checks stretches of the present during a lasting overload.
But that trial's flows were short. Real ones last for hours, so after a skip hardly any key of the present can be decided.

## The design

**A partition is a cursor in the log. It may be behind, and it skips only what the log no longer holds.** [The overdue gap](the-overdue-gap.md) keeps the 10 s meanwhile.

| Choice | Why | Rejected |
|---|---|---|
| A slice's owner refuses a slice that its log has dropped, and says where the log begins. The partition asks the other two holders, and skips once all three have refused | One monitor with a short disk must not cost time that two others hold | Going by the heartbeats' first slices: a new, empty log looks the same as a full one. Reading through the dropped time slice by slice: each needs a hunt for pieces, and leaves a debt that cannot be paid |
| A skip goes to a round slice, up to a sixteenth of the log further | At the very start of a full log, the cursor would be overtaken after each slice. All monitors pick the same slice with no message | A margin that doubles with each skip: five owners refuse in turn, so it doubles five times at once, and differently on each monitor |
| A skip is for good, so it takes no snapshot and flags nothing by itself | The next slice's sweep flags the open matches, and the partition vouches for nothing until then | |
| In a backlog no answer is taken for lost, and a key gets a gap of its own only after 15 to 30 s | Every answer is slow then. The old limits, 6 s for an answer and 1 s behind the frontier for a key, would flag keys in every catch-up, and each flag costs a late pass over the whole backlog | No limit: one endless search would stop its partition for good |
| Checkpoints are no longer put off when checking is late | They waited up to 20 s, on the ground that a takeover would skip anyway. Now it replays them (noted-56) | |
| Heartbeats carry each monitor's backlog in place of its last skip | `status`, the priority of checking and the leader's patience went by skips | |

Gone: `Skips`, the pace and deadlines in `Lateness`, `Pass.flagSkipped`, the late check of skipped time, and the monitors' following each other's skips.

## What went wrong on the way

- I first let a far-behind monitor count as overload at once. After a restart of all, every monitor is far behind, so a very slow one got 5 s more before it was taken out, and 5 of 9 simulated restarts had a needless gap. The backlog must now last 7.5 s, by the monotonic clock: the ledger's time leaps over the outage.
- While checking is far behind, the leader lets any node that is still sending take its time, since after an outage all have a backlog. A skip used to end that patience. With the queue, a node on a slow link kept checking far behind, and so excused itself for good: in the simulation all reports were 23 s late and growing later. The patience now ends once checking has waited for such stragglers alone for 10 s.
- Snapshots expire by the log's reach. Measured from the present, a cursor that is further behind than that reach would make and drop a snapshot in every turn. They still go by the frontier, and the log's refusals do the rest.
- The property test's stalls had always ended in a skip. Half of them now end in a backlog, which may leave no gap at all, and the other half in a loss.

## Fault tests that the queue outdated

| Test | Demanded | Demands now |
|---|---|---|
| The audit's three bursts | Keys that begin 10 s after the burst have no gap | The backlog drains at 90% of the spare capacity, keys that begin after that have no gap, and every violation has its report, where 99% or nothing was asked |
| The simulation's `BURST` | 15% of the burst's middle is under no gap | The same drain, every violation reported, and no gap but the overdue one. It still demands 80% of the capacity during the burst |
| Its `BACKLOG` | Checking is within 5 s, 18 s after the nodes return | The same drain, and then the same |
| 29 cases of the engine's tests | They used a skip to start a late pass | They use silent nodes, or a backlog. Three, about the late check of skipped time, are gone with it |

The simulation also has `FULL_LOG` and `TAKEOVER_BEHIND`.

## What is left

- Nothing keeps the monitors' cursors together. Slices are linked oldest first, and cells are kept for 30 s as far as the heap allows. A monitor that judges much more slowly than the rest for longer than that has slices linked twice.
- Behind the present, more questions are about slices that are no longer decoded. In one profile of a throttled burst, answering rose from 1% of the processor time to 5%.
- A rule that is edited during a backlog keeps a gap for what its old clauses had yet to check.
- A node that joins during a backlog gets a gap for the time before it joined, since its first batch has not been read. [That has ended](../bugs/gaps/join-in-a-backlog-keeps-a-gap.md).
