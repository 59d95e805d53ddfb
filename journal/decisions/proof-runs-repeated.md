# The brief's own runs, repeated

The questions and the set-up are those of [the first runs](proof-runs.md). Since then, [step windows search less](steps-where-clocks-may-fall.md), [floods get their reports](floods-of-true-violations.md), and [the present goes before a replay](who-goes-first.md).
Each run was made once. **The hosts were far more crowded than before:** they withheld 12 to 71% of the simulators' time in one run.

## Five and ten monitors, at 43d8f52bb and b5bb00467

The monitors have 2 cores and 5 GB, and start cold. The limit is the rate at which the lag passed 5 s for good. These runs have 2 million actors, and were not verified.

| Tape, million a second | Monitors | Limit |
|---|---|---|
| 0.25 to 5 in 240 s | The first five | 1.7 |
| The same | All ten | **3.4, or 2.0 times** |
| 0.5 to 10 in 170 s | The first five | Behind from the start |
| The same | All ten | 2.7 |
| The same | All ten, at debb4629 | Behind from the start |

So ten carry twice what five do, which meets the target of 1.8. The other five were not tried by themselves, and the ten were 90 s warmer at their limit.

Both limits are far below the first runs' 2.9 and 5.9. We took that for a regression, until debb4629 did worse on the same machines and tape.
The tapes differ, and 10 to 15% of the cores were withheld. We did not separate those two.

**Past the limit, the rate does not level off: it falls.** On the steep tape the ten checked about 3 million a second for a minute, and then 0.2 to 1.3 million, with the lag at 60 to 90 s.
Shares were changing all that time, and the burst below has the rest of the explanation.

## The burst

| | At b5bb00467 | At 795a2489f, with [slices kept](../../experiments/slices-kept-in-a-backlog) |
|---|---|---|
| Simulators' machines | 15, of which 11 were over 70% busy | 30, of which 14 were |
| The load | Pieces came up to 4.5 s late | It fell 48 s behind |
| Violations | 146,893, where 17,000 are planted. The rest are deadlines that the starved simulators truly broke | Not verified |
| False, missed or late | None | |
| Reported within 10 s | 2.8%: all before the burst, 57% in its first 10 s, and none afterwards | |

Neither is the run that was asked for, since the load's machines must stay under 70%. They are a starved application at ten times the reference load, and they show a weakness of their own.

**The backlog then drained at about a twentieth of real time,** long after the load had ended, with half of the cores idle. Five minutes on, the lag was 295 s.

| Measurement | |
|---|---|
| Questions | 11,000 to 20,000 a second, as hops of seconds are beyond all witnesses. `settled-promptly` and `right-truck` together asked more than `paid-release` |
| Decoding pieces again for those | 11% of the busy time at first, and 30% at the end. The collector took another 24% |
| How far partitions stood apart | 10 s, which is 20 GB of decoded records. The eight monitors had room for about 17 |
| Step windows | 8% of judging, with hardly a search. That cause is gone |

Our first guess was a sweep of all rows, which had 20%. Those were only rows that fell due.
The second was a vicious circle: decoded records expire after 7.5 s on the clock, which at that pace is 0.4 s of the log. The patch ends that expiry, and the second run was no faster, though it was too starved to judge by.
What we would try next is to keep the partitions of all monitors within two seconds of each other, once all are late anyway.
