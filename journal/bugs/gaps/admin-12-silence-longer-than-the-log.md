# A silence that outlasted the log was called checked (admin-12)

**Found by** the test of the operator's tools.

**How it showed.** After 630 s of silence, 604 of 639 violations had no report. Their gap said that late checking had left none, and stories said `held`.

**Cause.** A gap is stated in parts. The statement that closed the silence was cut to recent time, which a late pass had read. It got `checkedLate`, and the merge put that on the whole gap.

**Fix.** A statement's `checkedLate` counts only if it spans the merged gap, and a gap that gains time, rules, nodes or keys loses it. [The decision](../../decisions/what-checked-late-rests-on.md) has the rest.

**The same mistake elsewhere.** A late pass did not count triggers whose keys were unreadable, or that it forgot for lack of room. A node's earlier gap could be called checked because that node was silent again.

**Tests.** The simulation's `CheckedLateTest`, of which 4 of 7 runs fail without the fix, and the ledger's. The simulation's oracle and the verifier now fail a violation that has no report and lies only under "none left".

**What failed first.** With only the stricter merge, `PacingTest` lost a true `checkedLate`: its late pass knew only the closing statement. That now begins where the monitor's opening one did.
