# `causeline spool` removes the only trace of a run that outlasts a restore (chore-2)

**Found by** the test of the operator's tools.

**How it showed.** A JVM that was newer than the backup was cut off through a restore, broke a rule ten times and was killed. `causeline spool` removed its files before it was restarted. No violation had a report or a gap.

**Cause.** Read from the code. That command serves any cluster, so it never tells of a spool of an earlier lineage. It is disowned, and removes the files: at once if it has shipped a node before the restore, and otherwise after 10 minutes.

**State.** Open. `lab/finds/run chore-2` shows it.
