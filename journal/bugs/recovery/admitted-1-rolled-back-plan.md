# admitted-1: after a rollback, an agent kept rules that no longer existed

**Found by** the test of the stated limits, admitted-1.

**How it showed.** All data folders were put back, and another version 2 was installed while an agent was paused. 20 of 20 violations of the new rule had no report and no gap.

**Cause.** The monitors and the agent knew a plan only by its number, and the rollback gave that number out again.

**Fix.** A plan ends with the time at which it was applied, and the agent's hello repeats that. If it differs from the stored one, the JVM joins as a new node. So it does if the version is no longer listed and there has been an outage since.

**Considered and dropped.** A hash of the plan: the ledger empties the text of old versions, so a monitor could not check it. Comparing plans in the agent: that misses two edits in a row, and its spooled records would be read under the wrong rules.

**Cost.** 8 bytes in a plan and in a hello. Older agents, and whoever ships a dead node's files, still give only the number.

**Test.** `RestoreTest.aNodeWithALostPlanOfThePresentNumberIsToldToJoinAnew`, and `lab/finds/run admitted-1`.
