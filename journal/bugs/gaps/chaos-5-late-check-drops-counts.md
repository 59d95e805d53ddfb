# chaos-5: late checking wiped the counts of clauses that had ended

**Found by** the test of the whole cluster under faults.

**How it showed.** 300 triggers held while an unrelated node was silent. The rule was switched off and on, the node returned, and the counts fell to 0.

**Cause.** A late pass's counts take the place of the first pass's, and it judges only the present clauses. An edit that drops a clause did the same.

**Fix.** `Counts` keeps each clause's part of its rule's totals. When the late pass takes over, the clauses that have ended keep the first pass's counts.

**Not chosen.** Keeping the first pass's totals for the whole rule. Its other clauses' triggers would then stay unchecked in the counts, after they had been decided.

**Cost.** A checkpoint has a name and six numbers more for each clause.

**Tests.** `CheckedLateTest.aClauseThatHasEndedMeanwhileKeepsItsCounts`, of the engine, and `lab/finds/run chaos-5`.
