# load-3: `violated` was below the stored reports

**Found by** the examination of the core, load-3.

**How it showed.** Three monitors were killed at once under `lab/finds/random/mill-faults.py`, and time was put aside. At the end two rules each had two reports
more than `violated`. Another run had no time put aside and at most two monitors down, but nodes were cut off and killed. Seven rules were short, by up to 22 of 577.
No report was lost or false, and Prometheus's counters did not fall.

**Cause.** A replay or a late pass [replaces the totals](../alerts/clients-2-counts-as-totals.md) of the pass before it. That is exact only if it decides all that the earlier one did.
If it skips a reported trigger for good, or is in doubt about it, the report stays and its count goes. A late pass that is stopped has stored its reports, but none of its counts.

**Fix.** With a trigger's first report for a clause, the engine names that trigger by a code that is the same in any pass. The ledger keeps a mark for each code, and counts the marks by rule.
Readers get the totals, with `violated` and `assumed` raised to that count. What is missing is taken from the unchecked, then from the open, and is otherwise added to `triggers`.

| Case | What happens |
|---|---|
| Totals trail the reports by about a second | A mark counts only once `checkedThrough` has passed it, so a healthy cluster shows just its totals |
| Marks would pile up | New ones drop those that are an hour behind `checkedThrough`. A trigger from that time gets no mark, so it cannot count twice |
| A report is deleted | Its mark and its count stay |
| A rule's counts begin anew | So does this count |
| A ledger of format 4 is opened | The count starts from its `violated`, at the first entry of format 5 so that all copies agree. What was missing then stays missing |

The ledger cannot tell whether the totals have a missing trigger as unchecked or not at all. So if time was skipped for good, and the rule has other unchecked triggers, `unchecked` and `triggers` can both be short by the reports of that time.

**Designs that lost, on paper.**

| Design | Why not |
|---|---|
| A partition's `violated` never falls | It hides the loss only until the next violation. Carrying the difference counts twice what a late pass finds again |
| A replay that skips keeps the ledger's totals, and adds to them | A match that was open in the checkpoint, and has been decided since, is counted again as unchecked |
| Count the reports, as the ledger's meters do | One trigger can have several, two concurrent triggers share one, and a meter outlasts an edit |
| Each monitor counts the distinct triggers of the stored reports | It needs no new format, but reads every report at each start, and misses deleted ones and the second trigger of a pair |
| A new owner reads the reports since its checkpoint | It cannot tell which of them the checkpoint has counted, since keys wait and a flood puts reports off |

**Cost.** The ledger's format is 5, so the upgrade stops all monitors. The monitors' protocol rose with it. Each violated trigger adds about 120 bytes to an entry, and a key to the database.

**Tests.** Four cases of `TakeoverTest` and three of `ViolatedMarksTest` were seen failing. The simulation now holds `violated` against the reports, and all three seeds of its backlog failed that without the fix.
`lab/finds/run load-3b` shows it on real processes: 0.4.0 had 92 violated for 102 reports, and now has 102. The script's first form showed nothing, since a running agent sends again what a lost log held.
A one-off check held `violated` against the reports' distinct triggers in 2,000 property cases with crashes: 40 were below without the fix, and none with it.
