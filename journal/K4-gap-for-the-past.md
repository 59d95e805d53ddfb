# K4: gaps came for time that `checkedThrough` had long passed (open, in part)

**Found by** the audit. The tester of overload found the first cause, and its script showed the others.

| Cause | Fix |
|---|---|
| Only a node's first batch says how long it ran unheard. If that was put aside, the gap went back to the rule's installation | A hello says how long its run has gone unrecorded, and the gap starts there. After a restore it starts where the recovery's own gap ends |
| That gap came from the partition that skipped, which on a starved monitor was up to 40 s later | The leader states it, under the same id, in the write that moves `checkedThrough` |
| Gaps for silences, holes and declared losses were never held against `checkedThrough` | `PassedTime` cuts them there, less the rules' window. Each partition has that time under some gap already. A loss that reaches back before its own slice is news, and is never cut |
| The other gaps were held against its value at the turn's start, and a starved turn can take 10 s | It is read again at the turn's end |

**Cost.** A silence that a monitor first states late begins later than the silence did. A node that joins under the leader's gap gets a gap of its own, though its first batch may yet be read.

**Test.** `SingleFaultsTest.noGapComesForTimeThatTheLeadersGapHasLongPassed`, seen failing in all three forms. `lab/finds/run K4` failed before, and passed in its one run after.

## What is left

**A gap that is long on its way** is stored as it was made. `K4-in-flight` holds one monitor's writes for 40 s, and its gaps then arrive for time that its successor has checked in full.
Only the ledger could cut those. It would need each gap's window, and whether it is news. That is a new ledger format, and so an upgrade that stops all monitors, for gaps that hide nothing. It was not built.

**A JVM that ran unheard** gets its gap when its first batch is read. Before it is heard no monitor could know. But if that batch is put aside, the loss is stated only by late checking,
and with it the gap on all nodes for clauses that need no order. `K4-restored` fails so, with 24 such gaps in its last run, on six cores that were overloaded.
Stating those with each unread join would bring back the gap over weeks. The monitor that takes the batch could state them at once, which was not tried.
