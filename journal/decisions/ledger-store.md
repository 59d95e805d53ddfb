# The ledger's store and its write path

## The store

A million reports must list, search and open quickly, and a restart must not replay them. RocksDB was chosen without a
contest, for three things that recovery uses: checkpoints made of hard links, a checksum on every block, and atomic batches.
The database is its own Raft snapshot. Taking one is a sync of its write-ahead log.

Every report has index keys for its time, rule, group, binding values and actors, each ending in settling time and id. A
search walks one index and probes the others, so it parses only the reports that it returns. Suspects are stored apart
from their gap; otherwise each new one would rewrite all the others.

The jar for all platforms is 84 MB, and the one for Linux x86-64 is 29 MB, so a build on that platform takes the second.
By default the library unpacks into the temporary folder and relies on a clean exit to remove it. It now unpacks into the
data folder.

## Idle cost

Five monitors each submit findings ten times a second, even with nothing to say. The cost is per entry and per call, not
per report: with empty findings the ledger still used most of the CPU below. Followers therefore hand their batches to the
leader, which gathers them into one entry.

Five processes, 150 reports a second, ten seconds sampled 25 s after the start, on a shared 32-core machine, one run each:

| Gathering | Cores, without the JIT compiler | The same with no reports | Submit to acknowledged, median |
|---|---|---|---|
| 40 ms, housekeeping every 50 ms | 0.54 | 0.44 | about 90 ms |
| 100 ms, housekeeping every 100 ms | 0.41 | 0.32 | 295 ms |

100 ms was kept: the promise is ten seconds, and monitor CPU is the scarce thing. The JIT compiler took another 0.12 to
0.25 cores at that age of the process. [Rounds](ledger-rounds.md) later replaced this, and the empty entry below.

## A wrong guess about commits

A test that wrote 101 reports one by one took 49 s. From its source we had taken it that Ratis tells followers of a commit
at once. It wakes the sender, which then finds no entry and no heartbeat due, and sends nothing. A follower hears with the
next entry, or up to 300 ms later. Findings can wait for that. A read cannot, so the leader follows each urgent entry with an
empty one, and a read that is queued behind findings hurries them.

## Whose clock

Entries are stamped by the leader, not by the monitor that wrote them. Entry time only moves forward, so one follower that
had not yet measured its offset could have dragged it an hour ahead for good.

## A follower that acknowledged what it never stored

Reading Ratis 3.2.2 for where a follower waits for its sync, we found that it takes an append for a repeat whenever one with
the same first index is still being written. It compares neither length nor term, stores nothing, and acknowledges the last
index. A leader that reconnects to a follower with a stalled disk sends just such an append. No fault test had shown it.
`SlowFollowerTest` stalls the log's writer and does: entry 2 was acknowledged, and the disk ended at entry 0.

| Option | Against it |
|---|---|
| Switch off that code path, as Ratis allows | In this release appends then run on a pool, in any order, and a repeat is answered before the first copy is synced |
| Check each reply against the log | Stops the false acknowledgement, but the follower could still commit an old term's entry |
| Refuse an append that overlaps one in flight | Needs a transport class of our own around the server |

The first two were judged by reading. The third is `GuardedGrpc`.

Ratis 3.3.0 runs appends in order with that code path off, so it is now off. The guard stays, because a repeat would still be
answered before the first copy is synced.
