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

## A second attempt, for 0.7.0

Each row is one run of `all-killed` on 8 cores, with seconds counted from the start of the JVMs. The limit is 10 s.

| Monitors | The outage's gaps end | The last skip ends | Skips |
|---|---|---|---|
| As they are, at d50e0511 | 14.1 | 18.0 | 2 |
| With a class-data archive of 80 MB, from a short run under load | 11.0 | 14.8 | 2 |

Every violation was reported in each. The cores were under 5% idle from the ledger's election until the last skip. After the first skip, cold monitors judge more slowly than the load comes for about 5 s,
and the compilers have a third of their time. So a quicker start alone does not pass, and the archive was not kept: it fits only one JDK and one path, and a wiped disk lacks it.
