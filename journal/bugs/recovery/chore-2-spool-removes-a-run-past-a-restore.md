# chore-2: `causeline spool` removed a run past a restore, and told nobody

It is what was left of [keep-1](keep-1-run-past-a-restore-is-missed.md).

**Found by** reading that fix, and then by the test of upkeep on real monitors.

**How it showed.** After a restore, the host's command deleted the spool of a JVM that had run on. 10 of 10 violations had no report and no gap.

**Cause.** Only a welcome tells of a recovery, and the command has no node. It still took the monitors for the history of the last node that it had shipped, so a refusal meant to it that the node had ended.

**Fix.** When a node is turned away, the command keeps its files and joins for a moment itself (`KnownHistory`). If the welcome shows a recovery and another history, it tells of the spool as an agent does.

**Not chosen.** Putting the time of the recovery into the refusal. Agents of 0.6.0 reject a frame with more fields.

**Cost.** `status` lists an exited node named `spool` after each such refusal, and the files of an ended node go 2 s later.

**Tests.** `DeadNodeSearchTest.theHostsCommandTellsOfSuchARunToo`, and `lab/finds/run chore-2`.
