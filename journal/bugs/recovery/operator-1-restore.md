# What was made under a lost history outlived it

Covers operator-1, operator-2, operator-13 and review-5, and the further cases upkeep-9 and upkeep-13. The examination of the operator's tools found the first three, and the review of the
ledger and the recorder found the last, with its lead about a spool file that blocks its folder.

## How it showed

- operator-1: after a restore, a node that had joined since the backup was refused for ever. 45 of 45 violations had no report and no gap.
- review-5: the same, for a node that `retention --nodes` had deleted.
- operator-2: agents kept the lost rules' plan, since its version was higher. Checking stopped, and once the version had caught up, 248 of 482 correct flows were reported.
- operator-13: a monitor without a vote ran on with the lost rules, and handed them to new agents.

## Cause

Node ids, rule versions, batches, checkpoints and archives bore the cluster's id, which a restore keeps. All of them count on a ledger that only goes forward.
And `Intake` took any id that its roster lacked for a sign that it lagged itself.

## The fix

A forced recovery in which no majority of the seats has data begins a new `Lineage`. Its id takes the place of the cluster's id in all that is kept outside the ledger.
So the code that already dealt with another cluster deals with a restore: an agent joins anew, drops its plan and its spool and distrusts older stamps, and
a monitor deletes batches, checkpoints and archives with another mark. Three things are new:

- Heartbeats carry the lineage, and a monitor hears nothing from a peer in another.
- A monitor that sees the lineage change closes its stages and starts new ones (`RunningStages`). Its ledger stays open, since a group that was just founded may need its vote.
- Progress that a survivor's outbox sends again from the lost history is not stored. It would have narrowed the gaps of the matches that were open at the backup.

For an unknown id, `Intake` now makes one write, and looks again. If the node is still unknown, the agent is told to join anew. A dead node's spool file is then deleted, which answers the lead, since found on real processes as upkeep-9.

A ledger can also go back with no recovery: when [whole data folders](kept-2-backup-on-many-disks.md) are rolled back together. No lineage begins then. An agent's hello names its plan's version, and one that is ahead of the
ledger joins anew; a monitor whose rules are ahead replaces its stages. The lost time is an outage's gap. That falls short of the documented restore if the rules are changed
again before an agent has reconnected. Letting a hello begin a lineage would close more of that, but one wrong agent could then cost every monitor its archive.

## A false report that the fix brought

The audit's new scenario `restored` gave three false reports, all of one release. At first a monitor ended the backup's node as soon as its agent called, and the agent then joined anew, which on busy cores took 5 s.
In between, slices waited for neither node, and what that JVM sent counted as not having happened. Its loss was declared only afterwards. A hello now names the node that it succeeds, and that one ends when the new one has joined.

That was a real hole, but the next run had eight false reports. Three nodes had joined, and began to record only 3 s later, once their clocks had settled. Such a node's first batch spans the slices since it joined, so they were
sealed as whole, and the loss that the batch declares was read only in its own slice. That hole is older than the restore: it was open for any JVM that ran before it had a monitor. `Sealer` now gives each slice the losses
that a spanning piece declares for it (`SealerTest.aFirstPieceThatComesLateTellsItsLossInTheSlicesThatItSpans`).

The one run since had no false report and no miss. It broke `gaps-are-prompt` and `new-keys-are-checked`: six monitors and the simulator shared four cores of a busy machine, and were overloaded after the restore.
The scenario has not been run on the eight free cores that the audit asks for.

A node that joined after the backup is on no roster, so it cannot be waited for. Until it has joined anew it is like a JVM that has yet to reach a monitor: only its peers' word keeps its events from counting as absent.
The simulator's nodes give no such word. Real Pekko members do: in `lab/finds/run kept-5` the newer member's agent is paused through the restore, and all 419 triggers that it could touch are unchecked, with no false report.

## Options that lost

- Keeping the nodes, and comparing plans by generation. A node that joined after the backup is on no roster, so slices do not wait for it, yet its peers take it for monitored.
  Until it reconnects, a missing event could be reported. With a new mark its stamps are foreign, and the past behind them unknown.
- Ending all the backup's nodes at the recovery. That spares the operator `nodes gone`, but a node that is cut off and runs on would have no gap.
- A new lineage at every forced recovery. With three intact disks nothing is lost, and days of archive would have been thrown away.

## Tests and cost

`RestoreTest` restores five of six real monitors under two running recorders, and `UnheardTimeTest` has the ledger's side. The scripts of all four ids pass.

The ledger's format and the monitors' protocol are 3. After a restore, what the agents had spooled is no longer checked late, where it was if nothing had changed
since the backup. It lies in the gap. Old spool files of JVMs that died meanwhile stay in their folder, and their nodes stay silent.
