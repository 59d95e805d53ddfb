# The witness ends a node as soon as the monitors are back (chore-6)

**Found by** the test of the operator's tools.

**How it showed.** A container was killed, and the monitor was stopped while its restart was pending. When the monitor came back, the witness ended the node before the running successor had shipped it. None of 20 violations was reported. A gap covered them.

**Cause.** Read from the code. `Witness.due` keeps its waits through looks that fail, so the successor's 30 s pass while nobody can ship. The witness then races with the successor, which must first join.

**State.** Open. `lab/finds/run chore-6` shows it. It is a race, so a run can miss it.
