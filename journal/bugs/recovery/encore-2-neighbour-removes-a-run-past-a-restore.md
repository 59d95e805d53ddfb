# A neighbour's agent removes the spool of a run past a restore (encore-2)

**Found by** the test of the fix of chore-2.

**How it showed.** Two JVMs that were newer than the backup shared a spool folder, and were cut off through a restore. One broke a rule and was killed. When the network healed, the other's agent removed its files. The violation had neither a report nor a gap. It is a race, so the script has four such pairs, and can pass by chance: 2 of 4 runs failed, each for one pair. The one run with no neighbours passed.

**Cause.** The living agent has the old cluster's id until the monitors turn its own node away. If they turn the dead node away first, `DeadNodeSearch.conclude` takes that for the word of the same cluster. Only a finder with no node asks whether there was a restore. This was read from the code.

**State.** Open. No fix has been tried. `lab/finds/run encore-2` shows it.
