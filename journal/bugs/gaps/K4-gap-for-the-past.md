# K4: gaps came for time that `checkedThrough` had long passed (open, in part)

**Found by** the audit. The examination of overload found the first cause, and its script showed the others.

| Cause | Fix |
|---|---|
| Only a node's first batch says how long it ran unheard. If that was put aside, the gap went back to the rule's installation | A hello says how long its run has gone unrecorded, and the gap starts there. After a restore it starts where the recovery's own gap ends |
| That gap came from the partition that skipped, which on a starved monitor was up to 40 s later | The leader states it, under the same id, in the write that moves `checkedThrough` |
| Gaps for silences, holes and declared losses were never held against `checkedThrough` | `PassedTime` cuts them there, less the rules' window. Each partition has that time under some gap already. A loss that reaches back before its own slice is news, and is never cut |
| The other gaps were held against its value at the turn's start, and a starved turn can take 10 s | It is read again at the turn's end |

**Cost.** A silence that a monitor first states late begins later than the silence did. A node that joins under the leader's gap gets a gap of its own, though its first batch may yet be read.

**Test.** `SingleFaultsTest.noGapComesForTimeThatTheLeadersGapHasLongPassed`, seen failing in all three forms. `lab/finds/run K4` failed before, and passed in its one run after.

## A gap that is long on its way (K4-in-flight, fixed)

**How it showed.** One monitor's writes were held for 40 s. Its gaps then arrived for time that its successor had checked in full.

**Cause.** A gap is held against `checkedThrough` when it is made, and was stored as it was made.

**Fix.** A batch names the `checkedThrough` up to which its gaps are right. If that was passed over 8 s ago, the leader refuses the batch before it enters the log (`LateGaps`).
The writer then drops all that this engine has not stored, apart from reports (`Series`), and starts again from its checkpoints. So it is the path of a crash, and what the store does with an entry is unchanged.

**Not chosen.** Cutting the gaps again. The writer would have to know, for each, its rules' windows, whether it is news, and whether it closes or restates a stored one. A wrong cut is a silent miss.

**Tests.** `LateGapsTest` on real ledgers, and two cases of `SingleFaultsTest`. The first of those demanded no new gap at all, which no fix could meet: the monitor gets its share back, still has no room,
and rightly flags the present. It now demands no gap before the release, and none afterwards that reaches behind `checkedThrough` by more than the window.

**Cost.** A monitor whose gaps wait over 8 s while the leader's gap moves on restores its partitions, also if it had kept them.

## A JVM that ran unheard (K4-restored, in part)

**How it showed.** Such a JVM gets its gaps when its first batch is read. If that batch was put aside, only late checking stated them. The audit's `restored` had 60 such gaps on four overloaded cores.

**Fix.** The monitor that is sent the batch states them at once, under the ids that a partition gives them (`UnheardRun`). Stating them with each unread join would have brought back the gap over weeks.

**Tests.** `SingleFaultsTest.aRunThatWasUnheardHasAllItsGapsThoughCheckingIsBehind` and `NodeGapsTest`. The same scenario, on the same cores, then had none of these.

**Cost.** They begin a second early, so that no clock error makes a partition move their start.

## The leader's gap went back to the backup (K4-restored)

**How it showed.** That run had three other gaps that reached too far. The leader's gap for a rule with no time limit begins at its oldest open match, and a minute after the restore the ledger still had that from the backup.

**Cause,** from the code. A partition that stores no progress keeps its old open match, and each new gap of the leader reached back to it.

**Fix.** A partition that has not come as far as the leader's last gap was named in that gap, with all its open matches. So for that partition the next gap begins where the last one ended.

**Test.** `WatchdogTest.aGapReachesBackOnlyToOpenMatchesThatNoEarlierOneCovers`, seen failing. The scenario does not show it reliably: a run of 0.4.0 had no such gap.

**Cost.** None.

**What is left.** That run of 0.4.0 failed `new-keys-are-checked`: its overloaded monitors put new triggers under gaps more than 10 s after the restore. The scenario asks for eight quiet cores, and was not run on those.
One run with the fix, on four very crowded cores, showed little: the restore ended only as the load did, so the nodes' gaps stayed open. Nothing was missed or false, and no gap reached too far.
