# The audit on cores of its own

## The problem

On 0.8.0, 11 of the audit's 34 scenarios passed, 8 failed and 15 had no result. All had run on crowded cores, so nobody knew which failures were the product's.

## The runs

Each scenario ran with the default seed on eight cores that were its own. The other 24 were full, and shared its disk and memory. [The manual](../../docs/audit.md#results) has each one's figures.

| What fails | Why |
|---|---|
| `all-killed`, `no-majority`, `monitors-day` | New keys must be checked from 10 s after the monitors are started. Gaps went on for 2.6, 0.2 and 1.8 s more |
| `node-killed` | A lost machine leaves 0.2% of the other triggers unchecked, where 0.1% is allowed. This is lost-machine-leaves-a-quarter |
| The three bursts | See below |

`healthy` failed at first by the audit's own fault. It sends edits to all five monitors at once, and did not know the 409 that the manual has allowed since 0.8.0. My first mend excused too much, and my guess that all five had overlapped another edit was wrong: [four were the recorder's own old basis](restored-tests-checked.md). It now allows a 409 only where another edit could have overtaken it, and passes.

## A start takes too long

In `monitors-day` the JVMs took 3.5 s to reach their ledgers, Ratis 1.3 s to start, the election 1.3 s, and catching up 0.8 s. The gap of the outage ends 3 s after that, since an agent may need so long to find a monitor.

A profile of one monitor's start has 51% of its samples in the two compilers, and 33% in the main thread. Of the latter, a sixth is the command line's parser, a sixth unpacks RocksDB, and an eighth starts the web server. The rest is mostly other classes being loaded.
Five starts take 40 core-seconds, so on eight cores they cannot take under 5 s.

These are three restarts each of five idle monitors on eight cores, taken in turn, until a majority is ready:

| Build | Seconds | Core-seconds |
|---|---|---|
| As it ships | 5.6, 5.2, 5.6 | 41, 39, 40 |
| The JVM's own compile thresholds | 4.6, 6.2, 4.7 | 31, 35, 31 |
| Low thresholds only for the optimiser | 5.9, 5.6, 4.9 | 39, 36, 34 |
| A class archive, as `warm-up` makes one | 4.8, 4.8, 4.5 | 34, 33, 32 |

None gains the 2 to 3 s that are lacking, and none was made the default. The low thresholds cost a fifth of a start, which I had not known when they were chosen for the steady load. [An archive cannot be shipped](warm-starts.md).
Without bytecode verification one start took an eighth less, which is not worth that safeguard.

## The bursts on one core

In `tenfold-burst` five monitors share one core, with a capacity of 123,000 messages a second, and get ten times that for 30 s. All 1,974 violations were reported, and none had neither report nor gap for 10 s.
But during the burst they judged 11% of their best rate, where 80% is asked. By my reading, taking in three copies of each batch fills the core; there was no profile. The backlog drained at about second 540, where 400 is allowed.
Its last 80 s went to partitions that moved off the slowest monitor once the others were done, and were replayed.

That run took 12 minutes. `burst` and `triple-burst` were given its capacity, and ran on a later build. They judged 60% and 67% of their best rate during the burst, drained late, and reported every violation.
In `triple-burst` two reports came after 10.7 and 11.0 s, with no gap that `verify` accepts. Both settled in the burst's second second. That was not traced, and `verify` had just been made stricter about late reports.

[The two fixes that were built for the pace in a burst](../bugs/overload/burst-goodput.md#towards-80-of-the-capacity) are in these runs.

## Other faults that were the crowded cores'

shift-3 (five successors with no votes), turn-2 and fleet-paused had failed beside other work. On eight cores of their own each passed once. fleet-paused had no trigger under a gap, where it had 30%, so it now demands under 1%.

`mill-faults.py 4 FOLDER 80` (C7) had once had no answer from the feed for six minutes. On eight cores it ran to its end, with 55,173 violations, no false report and no silent miss, and all 11,275 after the faults were reported.
It still exits 1, for two things that its record shows to be the checker's. Neither is mended:

| It prints | The record has |
|---|---|
| `checkedThrough` passed four violations | A gap with their key, some 300 positions earlier. The oracle looks for gaps only if the report took over 1.5 s |
| Five gaps narrowed | In the three that were read, a version with no keys between two with keys. The one that was looked at says `notice`, and the recorder took it for a version. Why its position was not the reader's was not traced |
