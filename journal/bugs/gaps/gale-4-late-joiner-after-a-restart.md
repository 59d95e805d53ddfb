# A late joiner puts an edited rule's whole past under a gap (gale-4)

**Found by** the test of random faults, where four gaps came for triggers that had read as healthy for two to three minutes.

**How it showed.** Twenty payments held under `preceded by` with a window of 3 s. A JVM then started and reached no monitor, the rule was edited, and the monitors restarted. When the JVM joined, all twenty got a gap, though they came before its start. Without the restart none did.

**Cause.** A monitor that starts after an edit knows only the old rule's name and times (`PastRules.unseen`). `UnseenRun` then assumes a clause that needs no order and has no window. The fix of chaos-4 names this as its cost.

**Fix.** Each edit tells the ledger the reaches of each rule's clauses that need no order. It keeps the longest of all versions, and a monitor uses those for versions that it never compiled.

**Not chosen.** Compiling the sets' old texts at each start. Only 50 are kept, and each may need the other sets of its time.

**Cost.** A new field in ledger format 9. A rule that was installed under an earlier format has versions that told nothing, so it keeps the wide gap.

**Tests.** `LedgerTest.aRulesUnorderedReachesAreKnownOnlyIfAllItsVersionsToldThem`, and `lab/finds/run gale-4`.
