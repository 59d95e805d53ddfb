# K17 and K19: which is a defect, and which is capacity

**Found by** the audit and the seeded simulation. A change to the simulation's models gives its seeds other meanings, so the old seeds were traced on release 0.2.0.

## Defects

| Case | Cause | Now |
|---|---|---|
| A hung disk | [Three waits](../ledger/K17-hung-disk.md) | Fixed |
| Seed 7100034 | After an election, the takeover waited 1.5 s for checkpoints from monitors that had left the ledger | Fixed with the hung disk. With only that change, 0.2.0 passes it |
| Seed 7105905 | A monitor that was out of touch kept its share for 5 s, and then came the same wait | The same. With only that change, 0.2.0 passes this too |
| Seed 23 of `FULL_DISKS` | A node lost three connections in a row. It was declared silent because it also waited 1.5 s at a monitor that had left the ledger, and could not store its welcome | Such a monitor refuses an agent at once (`HungDiskTest`) |

Seeds 77004 and 600630 already pass on 0.2.0, so they could not be traced. No new seed showed these kinds: 300 of `TWO_MONITORS`, 260 of `FULL_DISKS`, 60 of `RESTART` and 80 of `BACKLOG`.
That is weak evidence, since the old ones were one in 500 and one in 10,000. The old seeds stay in `by-hand.tsv`, and are expected to pass.

## Capacity

| Case | Evidence |
|---|---|
| `awkward` (open) | At 30,000 messages a second, on 6 cores, it passes: no gap, 543 of 543 reported, and the longest wait 5.1 s. Its own rate is five times that, and was not run again |
| `BURST` (open) | Only the share that is checked fails. The monitors are busy nearly throughout. In seed 7100115 they check 12 s in one piece and then skip 7 s, which lie within the 10 s that the test measures. The others have about a third of the capacity that they need |
| `burst`, `triple-burst`, `tenfold-burst` (open) | Not run again. [Their profiles](../../decisions/starved-monitors.md) show full cores |

`BURST` failed in 5 of 30 new seeds, against 3 of 250 before 0.3.0. All five have a gap of the leader's, which [now opens sooner](../gaps/K11-slack-of-the-leaders-gap.md) under overload, and covers time that is still checked.
We take that for the reason, and did not test it. Seeds 7100221 and 4000228 now pass by chance, so 7100202 and 7100205 take their places as open.

## The bursts on 0.7.0

In `burst` the monitors judged 11,341 triggers a second against 21,027 at best. All 781 violations were reported in the end, and none was told late.

`triple-burst` had only four cores to warm up on, with the capacity that `burst` had measured after eight. It was overloaded before its burst began, so it says nothing of the 80%.
It did show something else. About 80 s after the last node had exited, a takeover replayed a minute, and `checkedThrough` became 13 s old. No report was late.
That was [idle-lag](idle-lag.md).

`tenfold-burst` was given the same capacity, and was also overloaded before its burst. Two violations that were settled a second before the five monitors were put on one core were told after 11.5 s.
That looks like K11-long-stall, an overload with no earlier sign, but was not traced. Nor were the 44 cases of a gap that reached too far behind `checkedThrough`.

## K17-awkward is open again

`awkward` passed on 0.6.0, and failed in both runs for 0.7.0. Gaps began before the fault, and covered 3% of the triggers at 6c4f67fe and 87% at 86f694c0. Every violation was reported, and no answer was late.
In both the load took twice the usual time to begin, and the simulator fell 9 to 11 s behind, while the machine's other cores were overloaded.
Other tests were later found on the cores of the second run, and may also have shared those of the first and of the two largest bursts. On eight cores of its own it failed again, with 0.9% under gaps at 8ab7b0ef and 26% at d50e0511.

**It is probably a regression, and its cause is not known.** Both builds ran `sim --awkward` for 40 s in turn, with no fault. Five cold monitors of 1 GB shared four cores with the simulator, and with other tests.

| Messages a second | Build | Triggers under a gap, in each run | Monitors' processor seconds |
|---|---|---|---|
| 40,000 | 0.6.0 | 0%, 24%, 0% | 189, 260, 226 |
| 40,000 | 2e09cc5a | 36%, 37%, 38% | 274, 276, 279 |
| 75,000 | 0.6.0 | 55% | 331 |
| 75,000 | 2e09cc5a | 74% | 323 |

The seconds include late checking, so they do not show which build costs more when healthy. Every violation was reported. In the first run of 2e09cc5a at 40,000, the leader's gap opened while the nodes were still joining, so the start is worth a look first.
