# idiom-4: the last element of `groupedWithin` loses its causes

**Found by** the comparison of ordinary programs before and after the agent's fixes.

**How it showed.** The input ended while an element waited behind a full group. `caused by` was unchecked for that element. Before [dialect-4's fix](dialect-4-wait-in-a-batch.md), it was decided.

**Cause.** Read from the code. The stage gives that element out by `emit`, for which `StreamStage.leaveWith` notes unknown causes. `push` now writes those over the ones that the group had kept.

**State.** Open. `lab/finds/run idiom-4` shows it.
