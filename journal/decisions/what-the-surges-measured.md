# What the surges measured

The scripts of `bench/surge`, four side by side on a quiet machine of 32 cores, at about 5ca7e9b88. That has the queue, [quick elections](quick-elections.md), and the [shares](shares-by-speed.md) before their last change.
**All targets were missed.** [A second look](#the-second-look) follows below. Apart from [the restart](warm-starts.md), every violation got its report, and no answer was false, missed or late.

## Capacity

`capacity` gave 1.41 and 1.38 million messages a second for 0.7.0, and the loads are shares of 1.395 million. For this commit it gave no figure, twice: `checkedThrough` was 5 s old at about 1.0 million, before the measuring began.
In `goodput`'s backlog it first linked 1.3 to 1.7 million, then 0.8 to 1.1, and judged about 0.85 million. `capacity` takes the best 8 s of linking, which is more than can be judged for long.
So it is not known how much of the difference is this commit's own: 0.7.0 was not run in a backlog that day. Either way, "half of the capacity" is more than three of these monitors can check, and "0.7" is about all that five can.

## Results

Percent of the violations that were reported within 10 s, for seeds 11, 12 and 13. Those of 0.7.0 are from an earlier day, and are sized by that day's capacity.

| Script | 0.7.0 | Now | Target |
|---|---|---|---|
| `two-killed` | About 40 | 7.7, 26.1, 22.0 | 99 |
| `two-killed`, steady | 18 | 15.8, 21.5, 24.9 | 99 |
| `half-speed` | 33 | 24.3, 3.1, 19.6 | 99 |
| `goodput` | 24, 44 | 22.4, 16.3, 27.8 | 50 |
| `goodput`: the last report, in seconds after the burst | | 45.8, 44.8, 37.5 | 40 |

## Two killed

The three survivors linked 0.2 to 0.5 million messages a second, where three fifths of what five judge in a backlog are 0.5 million. In all six runs their shares changed seven times or more, down to 0, and each change restored partitions again.
[That was mended afterwards](shares-by-speed.md#three-controllers-that-failed), so these figures are of a design that is gone.

With hot standbys (`experiments/hot-standbys`), the steady run of seed 11 had 28.0% against 15.8%. Its lag stayed under 8 s for about 6 s longer, and then grew as fast. Before the kill, judging took 14% of the cores in place of 12%, and the rest 12% in place of 7%, with nothing to spare.
They were not kept: they cost capacity at all times, and capacity is what is short.

Three smaller changes were not measured by themselves:

| Change | Why |
|---|---|
| Partitions that are behind go first, unless they are past the 10 s anyway | The issue proposed the opposite, the present before replays. But that delays the latest report, and the target is about the latest |
| No clause begins to give way in the 30 s after a failure | `paid-release` gave way a second after a kill, when all its searches waited for indexes. That costs a late pass |
| A checkpoint is taken at once when checking has leapt 6 s ahead of the last | After a wait for a node, a takeover would have replayed 13 s. Four seeds of the simulation ended in that state (170200000005, -165, -221 and -309) |

## At loads that the monitors can carry

On a crowded machine, one run each.

| Run | Result |
|---|---|
| `half-speed` at 420,000 messages a second, with 55% of a core | Every report came within 8.6 s. The slow two ended with 6 or 7 partitions each. It counted 98.5%, for [a fault of the tape](../bugs/tests/tapes-began-with-unknown-classes.md) |
| `half-speed` at 420,000 with 60% of a core, with the last controller | 100% in time, no report after 6.3 s, and nothing under a gap. The slow two had halved their shares 4 s after they were slowed |
| `two-killed`, steady, at 300,000 with 70% of a core, once shares no longer moved after a takeover | 100% in time, and no report after 6.7 s. The five had used about 45% of their cores, so the three were nearly full |
| Two of five killed at 300,000, with whole cores | No gap, and no report after 4.9 s |
| `lab/finds/overload/full-log.py` | A burst outlasted logs of 32 MB. They kept their size, skipped time had its gaps, checking caught up, and no answer was false, missed or late. 291 of 332 violations had reports |

## The tenfold burst

One run of `bench/burst 10` at ef007184d, on a quiet machine of 32 cores. That has the queue and coverage, but neither shares nor the flows with no search.

| What | Found |
|---|---|
| Violations reported in time | 15,668 of 15,684. None was false, missed or late, and the longest answer took 6.8 s |
| Gaps | 364, over 0.1% of the triggers. The timeline shows new gaps only in its first 5 s, as for [the tape's fault](../bugs/tests/tapes-began-with-unknown-classes.md). So the script failed |
| In the burst | 13 to 17 million messages a second, `checkedThrough` at most 6.8 s old, 11 to 21% of the cores idle, and 460 to 1,060 MB a second to disk. No sync took over 0.2 s |
| Time | 178 s to record the tape, 172 s to start and play, and 131 s for `verify` to judge 560 million messages |

Four earlier runs, two of them with `KILL=2`, were cut off at 420 s by a limit that was simply too short, and gave no figure. What they left behind filled the disk for two more.

## A message's cost in health

`bench/monitors 1500000 400 55`, with the two builds in turn on a quiet machine of 32 cores. Every run had all reports in time, and no gap.

| Messages a monitor core-second | Seed 77101 | 77102 | 77103 |
|---|---|---|---|
| 0.7.0 | 500,735 | 582,913 | 515,491 |
| bee295b40 | 488,384 | 508,375 | 485,449 |

It is slower in each pair, by 2, 13 and 6%. The runs are short, and the two scripts choose their last seconds a little differently.
Sockets, the compilers and the threads under "other" took more, while linking and judging took about as much. That is too little to explain why `capacity` ends early.

## The second look

All below is from single runs, four side by side on a machine of 32 cores whose host withheld a little. Only `late-nodes` was verified. The others count the delays of the stored reports, so a violation with no report would not show.

### Why `capacity` gave no figure

I looked for a regression, and 0.7.0 gave no figure either, twice, even with the tape at 790,000 a second as the throttle began. The script stopped once `checkedThrough` was 5 s old, and that holds up to 2.5 s of searches and rounds on top of the lag.
At 35 s the monitors are not warm either: touching the heap took 30 to 60% of each core for 20 s, and the optimiser still wanted a quarter.

It now stops at 6 s of judging's lag, which can only give a higher figure. With `TOP=2200000` that was **990,000 for 0.7.0, and 850,000** for 6204f61a6 with the patches below. One monitor of the latter had lowered its share while cold.
Why 0.7.0 gave 1.4 million on the earlier day is not known. The loads below are shares of 990,000, so they are 29% lighter than those above, and the two tables do not compare.

| Script | In time | Target | Build |
|---|---|---|---|
| `late-nodes` | **100%, and nothing under a gap** | 99% | With both patches |
| `two-killed`, steady | 26% | 99% | Without them |
| The same | 59% | | With both |
| `two-killed` | 17% | 99% | With both |
| `half-speed` | 43% | 99% | With both |
| `goodput` | 44 and 46%; the last report 25 and 27 s after the burst | 50%; 40 s | With the first, and with both |
| `restart`, sized by 1.4 million | Late until the run's end, 59 s on | 10 s | With both |

### What stands in the way

Percent of the three survivors' samples in the 18 s after two deaths, at 700,000 messages a second, before this look's changes:

| Work | Percent |
|---|---|
| Judging, linking and answering | 30 |
| The compilers: the quick one 8, and the optimiser 7 | 17 |
| Sockets and heartbeats | 16 |
| The ledger, with its calls to the dead | 15 |
| Disks | 6 |
| The rest | 16 |

About 13 points, across those rows, are switches of threads. Half of that is the throttle's, which wakes a hundred threads 25 times a second. Apart from the compilers, no method outside the engine has over 4%.
So the engine gets what is left, and three monitors judge far less than three fifths of what five do. On whole cores [the same takeover costs 3 s](takeovers-in-a-burst.md#measured).

A takeover adds a visit of every restored row, about 1.4 core-seconds, and [old slices' indexes](takeovers-in-a-burst.md#indexes-after-a-takeover).

| Tried | Result | Kept |
|---|---|---|
| No scaled compile thresholds, three times the quick compiler's, and checking at its usual priority | The median delay after the kill fell from 18 to 11 s. Beside the two patches it changed nothing: 54% against 59%. In health a young monitor took about a tenth more | Only the priority |
| Long rounds and no wakings while checking is late | No change, on noisy cores | No |
| The optimiser at nice 4, or 0, in `restart` | Late until the end, as before | No |
| The first row, with nice 4, in `restart` | Ready after 16.5 s in place of 19.7, caught up after about 50 s, and a cold start all in time. Matching the thresholds' patterns alone is 6% of a start | No, for its cost in health. It is the best lead |

The cold start of `restart` had 45% in time, and had not caught up after 45 s. An earlier run on another host, with checking still lowered when far behind, caught up in 35 s. So the usual priority may cost a cold monitor its optimiser's time. The two were not run side by side.

## The last build

At fc6b398f1, four side by side on 32 cores, and all verified. The loads are shares of the second look's 990,000, since `capacity` was not run again. No monitor had the cache of `warm-up`.
There was time for only eight runs. In the four marked \*, the host withheld 187 core-seconds in 331 s. In the others it withheld 2.

| Script | Seed 31 | Seed 32 | Target |
|---|---|---|---|
| `late-nodes` | **100%, and nothing under a gap** \* | | 99% |
| `two-killed`, steady | 17.8% \* | 87.4% | 99% |
| `two-killed` | 55.3% | | 99% |
| `half-speed` | 72.9% | 81.7% | 99% |
| `goodput` | 38.4%; the last report 34 s after the burst \* | | 50%; 40 s |
| `restart` | Late until the run's end, 60 s on. The cold start had 99.7% in time \* | | 10 s |

**Only `late-nodes` meets its target.** No answer was false or missed. Outside `restart`, every violation got its report, and a report or a gap within 8.9 s.
In `restart`, 349 of 1,843 violations had neither within 10 s, and 5 had no report by the end. The other compile thresholds were not tried again.

## Who goes first

The two patches of that look have [an entry of their own](who-goes-first.md).

## At the rates of a capacity of 1.4 million

One run each with seed 8831 and `CAPACITY=1400000`, two or three side by side on 8 cores each of a machine of 32. The linter ran beside the new build's, and the end of one of those beside 0.8.0's. All were verified, with nothing false or missed.

| Percent reported in time | 0.8.0 | 592851e5e | Target |
|---|---|---|---|
| `two-killed` | 6.0 | 2.5 | 99 |
| `half-speed` | 2.8 | 0 | 99 |
| `goodput` | Not run | 5.4; the last report 76 s after the burst | 50 |

**All three are missed by far, and nothing was changed for them.** Single runs this low tell the builds apart no better than chance. Three pairs of runs on a quiet machine were lost: we had put four benchmarks into each, and all passed their limit of time before printing anything.

**What stands in the way:** five monitors at 40% are two cores, so these rates need 700,000 messages a core-second. [A steady load](a-steady-load.md) gives about 600,000 on free cores, where the costs that go by the clock are spread over more messages.
Here five whole cores were 6 to 8 s behind at 980,000 a second, before any throttling. Throttled and past their limit, the monitors of `half-speed` then linked only 120,000 to 240,000 a second, and linking and judging had a quarter of their time.
