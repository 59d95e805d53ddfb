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

## A third attempt, after 0.8.0

`bench/surge/restart` at 360,000 messages a second, with a core for each monitor and one for the load, on a machine with other work. Each row is one run of one tape. The monitors were killed at second 45.

| Build | First status | Silent nodes | Lag at second 100 | The optimiser's share until then |
|---|---|---|---|---|
| As it was | 63 | 0 | 42 s | 3 to 13% |
| The same, with a profiler | 66 | 60 | 49 s | 3 to 8% |
| [No silences](../overload/returning-nodes-taken-for-silent.md), and compiled code asks the compiler's policy a quarter or an eighth as often; with a profiler | 66 to 70 | 0 | 51 s | 4 to 8% |
| That, and the optimiser at nice 2 in place of 15 | 68 | 0 | 55 s | 25 to 31% |

**None caught up while the load lasted.** The differences are within what the machine's other work causes. No core was idle, so nothing waits.

Percent of two monitors' samples, about 20 to 35 s after they were ready:

| Work | Second row | Third row |
|---|---|---|
| Judging | 31 | 42 |
| Linking and answering | 16 | 17 |
| The compilers | 12 | 11 |
| The ledger's state machine | 11 | 6 |
| The HTTP API | 9 | Under 1 |

Over both profiles of a run, calls of the compiler's policy fell from 10.3% to 3.1%. Those options were not kept, since [the patterns that made the calls dear](../../decisions/a-steady-load.md) went at the same time.

What stands in the way is cold code. Warm, this load took 12% of the cores for linking and judging, and in the replay about 50% did less. The profile's leaves are accessors that the optimiser would inline.
A start takes about 18 core-seconds, and each compiler about 10 more. Giving the optimiser its share only moves that cost to the front, where the quick compiler still takes 14 to 19%.
