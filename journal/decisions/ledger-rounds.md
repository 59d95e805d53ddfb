# Rounds: what a report waits for, and what it costs

[What the ledger costs](ledger-cost.md) later made the rounds 200 ms long.

All figures are single runs on 4 cores of a shared 32-core machine, whose speed moved by up to a factor of two. Where it
mattered, the variants ran at the same moment on the same cores.

## The problem

The report delay's p99 was 1.3 s at the reference load, against a goal of 1 s. From a monitor's write to its
acknowledgement took a median of 308 ms, though the disks needed about 10. The wait is paid twice, since an engine judges
nothing later than the ledger's last entry.

Reading the path showed three waits. The leader gathered for 100 ms. A follower heard of a commit only with the next entry.
And a monitor has one batch out at a time, so what came meanwhile waited for a second cycle.

The cost lay elsewhere. Each page that a waiting reader took sent an urgent barrier through the log, and an empty entry after
it to announce the commit. One reader of the feed added two entries for each entry with a report.

## What was built

- **A heartbeat tells of a commit.** `CommitTeller` replaces the empty entry. It must wait for the follower's answer to the
  entry: while one is owed, Ratis sends heartbeats with no previous index, and those commit nothing.
- **Monitors gather, not the leader.** Each holds its writes for 90 ms after it has applied an entry, so all five send
  together, and the leader waits only 20 ms. Entries come 120 ms apart.
- **A waiting reader's barrier starts with its request,** and rides in the entry that brings its reports.
- **Appends skip Ratis's common-pool hop,** which 3.3.0 allows without losing their order.

We first meant to skip the barrier for any page that is not empty, since committed data is never wrong. But a stale monitor
could then show a report smaller than another had shown it, or one that was deleted. A barrier need only follow the
request's start, not the end of its wait, so the promise could stay whole.

## Numbers

`ReplicationBench`, which has no reader; the three at once. Cores are for all five processes, over three spans of 30 s.

| | Cores | Median wait | p99 in the last two spans |
|---|---|---|---|
| Before | 0.78, 0.49, 0.42 | 301 to 350 ms | 468, 443 ms |
| Hold 90 ms | 0.94, 0.58, 0.42 | 92 to 106 ms | 160, 346 ms |
| Hold 140 ms | 0.82, 0.50, 0.40 | 119 to 240 ms | 275, 467 ms |

An earlier pair gave 0.36 and 0.33 cores before, and 0.40 and 0.36 after. So with no reader the rounds cost about a tenth
more, or 0.01 cores a monitor. 90 ms was kept for the delay.

Five whole monitors with one reader, 15,000 messages and 47 reports a second, from second 30 to 60, one after the other:

| | Cores | Without the compiler | Delay p99 |
|---|---|---|---|
| Before | 1.40 | 0.88 | 531, 500 ms |
| After | 1.01, 1.05 | 0.55, 0.57 | 677, 657 ms |

The p99 got worse here, which we had not expected. It is made in the first seconds, by cold code; over the last two thirds
of the reports it was 333 and 355 ms. We have no such split for the runs before. With `paid-release` at 150,000 a second, and
with the [collector's change](monitor-jvm.md) too, the median fell from 369 to 288 ms and the p99 from 1,209 to 820.

## Bulk gaps

After a loss, reports waited behind thousands of keyed gaps. `GapBurstBench` has five monitors state 2.5 million keys for
1,000 gaps in five seconds.

| | A report's longest wait | Progress's | Core-seconds | Listing all; the slowest page |
|---|---|---|---|---|
| Before | 13.2 s | 13.4 s | 73 | 175 ms; 90 ms |
| Gaps go in parts, one at a time, and reports pass them | 1.0 s | 6.3 s | 32 | 168 ms; 90 ms |
| Keys are appended, not merged and rewritten; pages end at 1 MB | 1.0 s | 3.5 s | 23 | 825 ms; 43 ms |

Listing now does the merging, and pays a barrier for each of many more pages. In return a page no longer grows past a
follower's timeout of 1.5 s. A follower of the whole feed still reads gaps that came before a report; a client that wants
only reports has a feed of its own.

Gaps that come while parts are going wait until the last part, which carries `checkedThrough`, has gone. Merging them into
the queue would have let a steady stream of gaps hold progress back for ever.

## Copies that fed an overload

Three benches on four cores took 49 s, 59 s and over a minute to become ready, the old code among them. Our first guess was
a clash of ports. Five ledgers on one core repeated it, and their logs showed a leader all along, with each write taking
5 to 20 s. A batch was sent again every second until it was applied, so the slower the log, the more copies of each megabyte
went into it. A batch that the leader has taken now waits 1, 2, 4 and then 8 s; a new leader or a failed call still gets it at
once. On one core the old code was not ready within 60 s in two runs of two. The new was ready in 35 s, and then
acknowledged in a median of about 200 ms.

## Readers that each cost an entry

Every read's barrier was logged at once. Under the audit's 45 reads a second the ledger took a quarter of five monitors' four cores.
An urgent entry now waits five times as long as the last took to commit, and at most a round. That made it about a sixth. A fixed
wait would have slowed a lone reader of many pages on an idle cluster. A follower that is behind pays more for each page, so
`ApiClient` and the stream now take full ones.
