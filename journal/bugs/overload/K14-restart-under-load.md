# K14: new keys stay under gaps after three or more monitors restart (open: capacity)

**Found by** the audit's `all-killed`, which wants new keys checked 10 s after the monitors' JVMs were started. [An earlier entry](../../decisions/restart-of-all.md) has what was done before.

**What was tried.** We looked for a wait that could be removed, with the monitors, the load and the recorder on 6 cores, and each thread's time read every 5 s.

| Messages a second | From the start until the ledger's time moved | After that |
|---|---|---|
| 150,000 | 21 s | The monitors skipped again and again. 206 of 428 violations were reported, and the rest lay under gaps |
| 20,000 | 19 s | They skipped for another 20 s. All 559 violations were reported |

So the 10 s are over before checking can begin, whatever the load. In the heavier run the four cores that we watched were under 2% idle for the 50 s after the start. The compilers had a fifth of the monitors' time at first, and two fifths
once checking began. Judging had about an eighth. We found no time in which the monitors only waited, so this is the cost of five cold JVMs, and nothing was changed.

**Not tried.** After a skip, checking runs at the compilers' low priority for 10 s. That may prolong the skipping on cold monitors, but it also keeps heartbeats on time.

**Test.** `lab/finds/run K14-all-killed`, which is expected to fail.
