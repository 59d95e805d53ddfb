# idiom-4: the last element of `groupedWithin` loses its causes

**Found by** the comparison of ordinary programs before and after the agent's fixes.

**How it showed.** The input ended while an element waited behind a full group. `caused by` was unchecked for that element. Before [dialect-4's fix](dialect-4-wait-in-a-batch.md), it was decided.

**Cause.** Read from the code. The stage gives that element out by `emit`, for which `StreamStage.leaveWith` notes unknown causes. `push` now writes those over the ones that the group had kept.

**Fix.** A stage that makes groups takes nothing in hand for an `emit`, so the group's own causes count.

**Cost.** None was measured.

**Test.** The scene `element-lastIsPending-slowSink` of `OrderIT`, and `lab/finds/run idiom-4`.
