# A run that outlasts a rollback leaves no gap (chore-1)

**Found by** the test of the operator's tools.

**How it showed.** A JVM with a `spool` folder started after snapshots of the monitors' machines. It was cut off, and all monitors were put back. It then broke a rule ten times, was killed, and was restarted with the same folder. No violation had a report or a gap.

**Cause.** Read from the code. The monitors do not know the node, so it is not silent. A rollback keeps the cluster's id, so the fix of keep-1 does not apply: the finder is disowned, and `DeadNodeSearch.conclude` removes the files. Node ids are also given out again, so the successor at first found its own spool's name taken.

**State.** Open. `lab/finds/run chore-1` shows it.
