# An agent that learns of a restore at its exit leaves no gap (chore-3)

**Found by** the test of the operator's tools.

**How it showed.** A JVM that was newer than the backup was cut off through a restore, broke a rule ten times and exited. The network healed while its agent's process still tried. No violation had a report or a gap.

**Cause.** Read from the code. `LiveNode.disowned` removes the spool, and a node that is closing neither leaves a note nor joins again.

**State.** Open. `lab/finds/run chore-3` shows it.
