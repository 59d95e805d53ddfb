# record-5: an event was reported as concurrent with itself

**Found by** the examination of the core.

**How it showed.** With 64 rules of 32 concurrency clauses on one message, which is within every limit, each of 5 lone payments was reported, as its own match.

**Cause.** An event that fits over 4,095 patterns of one key is filed in two cells. The trigger was left out of its matches by its cell.

**Fix.** It is left out by its record, in all five places that compared cells.

**Tests.** `ManyPatternsTest`, seen failing, and `lab/finds/run record-5`.

**Cost.** One more read for each candidate. It was not timed.
