# kept-3: a race with a JVM that ran only in an outage was missed

**Found by** reading the [fix of operator-7](operator-4-unheard-time.md), and then shown on real processes.

**How it showed.** A JVM ran and was killed while the monitors were down. Triggers before and after the outage were concurrent with its events, and had no report and no gap.

**Cause.** The outage's gap is stated by the ledger, which does not know the rules' windows, so it covered only the outage.

**Fix.** The ledger's view lists the latest outages, and the leader states a wider gap for each rule about concurrency (`UnheardRaces`). An earlier release ignores the list, so no format changes.
If only `until` closes the window, the gap begins at the earliest match that was open, and ends with the outage. The engine then leaves a later trigger unchecked if its key's history spans the outage (`Coverage`).
Only `OutageTest` shows that part: on three cores, the restart of real monitors put the triggers under other gaps, with or without the fix.

**Not chosen.** A loss for every kind of clause would turn every missing event of a window that `until` closes into a suspect after each outage.

**Test.** `UnheardRacesTest` and `lab/finds/run kept-3`.

**Cost.** After an outage of over 10 s, a rule about concurrency stays under a gap for one window. Its violations are still reported.
