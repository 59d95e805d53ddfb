# The tenfold burst, with a queue

`bench/burst 10` at 39f2832f, with seed 7301, on a quiet virtual machine of 32 cores. Each column is one run. Neither had a false, missed or late answer.

| | All five monitors | `KILL=2` |
|---|---|---|
| Of 15,687 violations, reported within 10 s | All | 57% |
| Reported by the time of `verify` | All | 73%, and checking was still under way |
| Gaps | None | 196, over 79% of the triggers |
| The longest answer | 7.7 s | 8.5 s |
| Idle cores in the burst | 18 to 36% | 22 to 46% |
| To the disk, a second | 0.5 to 1.2 GB | 0.6 to 0.8 GB |

## With all five

`checkedThrough` was at most 4.2 s old during the burst. Its worst, 6.8 s, came 15 s after it, when the ledger stood still for 2.7 s and a sync took 0.4 s. The disk was still writing 0.6 GB a second then.

## With two killed

| Seconds | Linked, millions a second | Judging's lag | The busiest `slices` thread | The collector | Idle |
|---|---|---|---|---|---|
| 60 to 65, before the kill | 14.4 | 2 s | 22% | 2% | 31% |
| 65 to 75 | 12.2 | 8 to 10 s | 30 to 49% | 4 to 6% | 22 to 31% |
| 75 to 85 | 4.2 | 13 to 18 s | 29 to 37% | 4 to 5% | 61 to 70% |
| 85 to 100 | 0 | 22 to 33 s | 77 to 86% | 14 to 17% | 49 to 65% |

Three monitors nearly carried the burst at first. But a takeover begins about 8 s behind, which leaves no time to catch up in.
Then checking stood still with most cores idle, while one thread was busy and heaps were collected in full, from 12 GB to 6 or 7. Waits for the disk were few: 11 s in all for the `slices` threads.

We first took the linkers to be making indexes again. But the timeline counts `slices` among them, and that thread explains most of their share.

## What stands in the way

We repeated the fault at a tenth of the rate, with a tenth of the nodes and heaps of 1.4 GB, so that pieces had the burst's size. The survivors were then 45 s behind, on cores that other work had filled. One profile of 12 s had these shares:

| Work | Share |
|---|---|
| The collector | 22% |
| The compilers | 20% |
| Linking | 18% |
| Answering, mostly to decode whole pieces again | 7% |
| Judging | 3% |

The `slices` thread spent three quarters of its time on answers. It sends no cells and begins no linking meanwhile, also while it waits for its helpers. In health answering takes about a tenth as much as linking, and here it took over a third.

That run did not stall as the large one did. But a cluster of 1,000 nodes did, with the same signs, after one machine had stood still for 3 s. In its three worst profiles the `slices` thread spent 79% of its answering time on questions that it had not shared, and only 1% on decoding.

**Questions were shared among threads only once they had decoded 1 MB, or in a turn's second batch.** In a storm their pieces are decoded already, and the first batch of 48 takes the turn's whole 20 ms. So none was ever shared.
They now are from a turn's start, if the turn before ran out of time. Also, each record that a search reached set a volatile flag, in a method that took 23% of that time. It is now set once.

A single large question still holds up cells. Answering on other threads than the one that serves cells would end that.

## After the feeds

`SEED=9417 KILL=2 bench/burst 10` at 9d06eec6, once, on a virtual machine of 32 cores. It has [feeds and the queue for wide searches](steps-where-clocks-may-fall.md), and the sharing above.
**Of 15,644 violations, 52% were reported in time,** against 57% before. But all had their reports by the time of `verify`, against 73%, and there were 8 gaps in place of 196. None was false, missed or late.

| Seconds | Linked, millions a second | Questions a second | Judging's lag | The busiest `slices` thread | Idle | Withheld by the host |
|---|---|---|---|---|---|---|
| 60 to 65, before the kill | 15.9 | 6,200 | 1.7 s | 25% | 18% | 0 |
| 65 to 75 | 8.3 | Up to 5,400 | 3.5 to 11.6 s | 20 to 29% | 14 to 32% | 9 to 28% |
| 75 to 90 | 4.5 | 1,900 to 2,600 | 15 to 20 s | 21 to 41% | 26 to 65% | 0 to 16% |
| 90 to 110 | 7.7 | 2,500 to 6,200 | 22 to 27 s | 47 to 49% | 26 to 41% | 0 to 2% |

The standstill is gone: no thread was saturated, questions stayed at their usual rate, and the monitor that we followed had no full collection. **What stands in the way now:**

- **The takeover begins too late.** Within 10 s of the kill, judging was 11.6 s behind. From then on no report can be in time until the backlog is gone, and the burst lasts 15 s more.
- **Linkers wait for the disk.** They were blocked for 134 s on pages that were not in the cache, where they ran for about 350. We take those for the spare copies of the dead monitors' slices, which are written past the cache and read one piece at a time.
  Reading them ahead was not built. All five monitors share one disk here, which wrote up to 740 MB a second meanwhile.
- **There is little to catch up with.** Five monitors left 18% of the cores idle at this rate.

The profile of that run failed to start, so the rest of the idle time is not explained.
