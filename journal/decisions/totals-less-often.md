# Totals, less often

## The problem

With each slice, each partition stated each rule's totals. Five voters parsed them, and read, merged and rewrote a key of JSON for each partition.
In a profile with 400 nodes that was half of the voters' applying threads: 1,544 samples of 4,076 in `CountWriter`, and 376 more in parsing entries.

## What may wait

Stating everything every 5 s would let `gate`, or a script that waits for `checkedThrough`, read counts that lack the last triggers. Stating everything with each report
would save little: at 45 reports a second each partition has one nearly every second. So the choice is made for each rule.

| News | Stated |
|---|---|
| A verdict other than held, or one of a rule's first 100 triggers in the partition | At once, for that rule alone |
| Anything, if no later trigger has been counted or no node is live. That is the end of a load | At once |
| Anything after a takeover, a late pass or new rules | At once, as before |
| The rest | Every 5 s |

If all three copies of a checkpoint are lost, or an upgrade drops them, up to 5 s of a busy rule's triggers and held verdicts are never counted. Its open matches are under a gap then too.

## Numbers

Five monitors on four cores of a crowded virtual machine, with 400 nodes at 250,000 messages a second, and about as many reports as at the full rate. One run each, in thousandths of a core.

| | Before | Every 5 s, and the last totals kept in memory |
|---|---|---|
| A follower's Raft threads | 54 to 61 | 28 to 35 |
| All "other" threads | 460 | 312 |
| `exchange`, which did not change | 613 | 588 |

On a quiet machine at the full rate, "other" fell from 361 to 202 ns a message, with the quick visit and packed batches in the same build.

Writing the JSON and filtering it by stream were then 340 of 2,797 samples, so the stored form became binary. In a later profile at the full rate, `CountWriter` had 262 of 2,542.
Totals of formats 3 to 5 are read once, and replaced.

## Not built

| Idea | Why not |
|---|---|
| One key for all partitions | Each entry with a report would rewrite about 30 kB, where it now writes a few keys of under 1 kB |
| Binary totals in Raft's entries | Parsing entries, with all their reports, is 9 ns a message |
| Raft's rounds at 400 ms, not 200 | By estimate 40 ns. But a report waits for two rounds, so its p99 would near 2 s |

Raft is not idle when nothing is found: five entries a second move the ledger's time, which seals slices.

## A flood of reports

`CostBench` stored 4,866 and then 3,920 reports a second of the 5,000 offered, with five voters filling four crowded cores. No thread was full: on one voter, applying took a quarter of a core,
RocksDB's compactions a fifth, and packing an eighth. So 5,000 a second should need about a core on each monitor. That was not run.
