# A neighbour's agent removes the spool of a run past a restore (encore-2)

**Found by** the test of the fix of chore-2.

**How it showed.** Two JVMs that were newer than the backup shared a spool folder, and were cut off through a restore. One broke a rule and was killed. When the network healed, the other's agent removed its files. The violation had neither a report nor a gap. It is a race, so the script has four such pairs, and can pass by chance: 2 of 4 runs failed, each for one pair. The one run with no neighbours passed.

**Cause.** The living agent has the old cluster's id until the monitors turn its own node away. If they turn the dead node away first, `DeadNodeSearch.conclude` takes that for the word of the same cluster. Only a finder with no node asks whether there was a restore. This was read from the code.

**Fix.** An agent removes a disowned node's files only once the monitors have confirmed a batch that its own node made after they first turned the other away. After a restore that never happens: its node joins anew, and it tells of the spool as of any from before a restore.

**Not chosen.** Asking through a stand-in, as `causeline spool` does, would add an exited run under a living node's name.

**Cost.** Such files stay 2 s longer.

**Tests.** `DeadNodeSearchTest.anAgentKeepsADisownedNodesFilesUntilItKnowsOfItsOwnNode`, seen failing, has no race. `lab/finds/run encore-2` passes.
