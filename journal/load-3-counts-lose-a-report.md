# load-3: `violated` can be below the stored reports (open)

**Found by** the tester of the core, load-3.

**How it showed.** Three monitors were killed at once under `lab/finds/load/mill-faults.py`, and time was put aside. At the end two rules each had two reports
more than `violated`. A second run had 459 reports and 458 violated for one rule.
A third had no time put aside and at most two monitors down, but nodes were cut off and killed. Seven rules were short, by up to 22 of 577.
For the one that we looked into, `triggers` was exact, so the 19 missing were under another verdict. No report was lost or false, and Prometheus's counters do not fall.

**Cause.** A replay or a late pass [replaces the totals](clients-2-counts-as-totals.md) of the pass before it. That is exact only if it decides all that the earlier one did.
If it skips a reported trigger for good, or is in doubt about it, the report stays and its count goes.
A late pass that is stopped has stored its reports, but none of its counts. A test shows the skip. In the real runs, gaps named
triggers that already had reports, which fits the doubt, but we could not tell which triggers were the missing ones.

**Designs that lost, on paper.** None was built.

| Design | Why not |
|---|---|
| A partition's `violated` never falls | It hides the loss only until the next violation. Carrying the difference counts twice what a late pass finds again |
| A replay that skips keeps the ledger's totals, and adds to them | A match that was open in the checkpoint, and has been decided since, is counted again as unchecked |
| The ledger counts reports | One trigger can have several, for its partners or its values. Nor does the ledger know whether the totals have that trigger as unchecked, as open or not at all |

**Left to try.** A new owner or a late pass could read the ids of its partition's reports since its checkpoint, and count from those. That needs a new index in the ledger.

**Test.** `lab/finds/run load-3` is expected to fail. It runs a case of `TakeoverTest`.
