# load-1: a late pass put an edited rule's held triggers under a gap

**Found by** the examination of faults under load, load-1.

**How it showed.** A JVM was frozen, a rule was edited, and the JVM returned. Triggers on another node that had held 30 s earlier got a gap, which said that the rule was changed while their match was open.

**Cause.** The late pass started from a copy in which those matches were open, and gave them up since their clause had gone.

**Fix.** A late pass flags no match for that reason. The first pass has judged it, has lacked it under a gap, or has flagged it at the edit. So that the last is sure, a late pass takes the first one's place only once that has looked at all its matches since the edit.

**Not chosen.** Holding such a trigger against `checkedThrough` by its old window. With a window of an hour it would still be flagged.

**Tests.** `LateDespiteSilenceTest`, seen failing, and `lab/finds/run load-1`.

**Cost.** None. If other clauses of the rule stay, its counts can still show those triggers as unchecked.
