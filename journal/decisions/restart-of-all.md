# A restart of all five

## The problem

New keys should be checked in full within 10 s of a fault's end. After all five monitors lost power, on machines of 2 cores at
150,000 messages a second, the leader's gap ended 8, 16 and 26 s after the restart, and 28 to 31 s in a second half hour. That
gap ends 8 s before the monitors catch up, so they have 18 s, or 36 core-seconds each, from the start of their JVMs.

## Where the time went

I had guessed at waits: elections, the rejoin rule, agents' back-off. But the cores were over 80% busy from the first second
to the last. One monitor's first 22 s, on a crowded machine, took 25 core-seconds:

| | Core-seconds |
|---|---|
| Compilers | 9.8 |
| The engine | 3.7 |
| The ledger, mostly for the barriers of the audit's reads | 3.7 |
| The main thread: loading classes, starting Ratis and Jetty | 2.8 |
| Network and handshakes | 2.6 |
| The HTTP API | 1.0 |

The replay was 100 to 145 s of batches: a step log of 60 s, a checkpoint's age, the outage, and the start. And it ended only
when the slowest monitor did, since nobody else had its checkpoints. In one run three were current at 21 s and waited 12 s more.

## What was done

| Change | Why |
|---|---|
| Every holder checkpoints, every 10 s while state is small | 20 s less to replay, and a slow or wiped monitor holds nobody up. With two disks wiped, 504 of 504 violations were then reported, with no gap for lost state |
| The step log is filled while the ledger starts | It is over half of the replay, and needs nothing from other monitors |
| No copy is fetched from a holder that still replays | Exports and adoptions slowed the very monitors that all waited for |
| The ciphers are optimised early | In a cold JVM the first 25 MB took 370 ms, and 105 ms after. Heartbeats queued behind the backlogs, and monitors dropped their agents |
| Elliptic curves are not optimised | Two methods held an optimising compiler for almost 4 s. [The allow-list](monitor-jvm.md) has since covered this |
| The leader's gap reaches 0.5 s further than it must, not 1.5 s | It ends up to a second sooner |

## The ledger

With a database of 65 MB, founding a generation took 5 to 11 s on cold, busy machines. The proposer applied its log and read
every block three times. Only then did the others copy all of it, and read every block twice.

A database holds only committed entries, so one from the same generation is a prefix of the proposer's log. Once all have
accepted, each monitor now fetches the missing entries and founds the generation itself, at the same time. Raft's log matching
makes the results equal. After a forced recovery that need not hold, so there they still copy.

Ratis's timeouts were left alone. Its source shows that the short first-election timeout holds until a leader is known or a
round is rejected, and that a round which times out is repeated at once. The election's 1.5 s is mostly cold connections.

With a million reports, `ArchiveBench`'s restart of all five went from 14 s to 2.5 s, though on another machine.

## The result

**The goal is not met on 2 cores.** Seconds from the restart to the end of the leader's gap, one run each. The hosts' speed
varied by a factor of two between runs, and 26f81e4 had the fastest.

| Commit | Plain | Two disks wiped | One old, one wiped | |
|---|---|---|---|---|
| 26f81e4 | 8 | 16 | 26 (none wiped) | A shorter outage in the first |
| f7ab3ad | 29 | 31 | 29 | The last with a skip, and new keys flagged until 78 s |
| bc59057 | 31 | 47 | 35 | A grown ledger, 50 s between outages; skips in the last two |
| 9dd7ef6 | 11 | 22 | 21 | A fresh ledger, about 80 s between outages; 1,600 of 1,600 reported, and no skip |

In the last run the cores were about 90% busy, up to 40% of that in the kernel. In the 26 s after one restart the compilers took
11 core-seconds, the engine 12, the network 3, and the log's writer 2. Much of the last was probably memory taken ahead of a
burst, which a replay now leaves out; that was not measured apart. On one crowded machine, with 8 cores for five monitors and the
load, `all-killed` ended its gap at 15 and 18 s, and still fails.

What is left is a cold JVM reading 15 million messages. Only a checkpoint that does not lean on the step log would halve that.

## What went wrong

- **The first holder to reach a checkpoint took it.** On separate machines one took 31 partitions and another 23, and those two
  finished last: cold matching costs more than reading. Now a holder leaves a partition to a better placed one that is near.
- **The first run on separate machines was no better:** 31 s, and skips in two of three. The early replay had stopped at holes in
  the log. A segment that ended while syncs were resting was never synced, and the previous outage's backlog had left many such.
  They now wait their turn. The early replay probably slowed the ledger's start too.
- **A leader with an empty disk could have called live nodes silent,** now that others can catch up before it has fetched its
  log. This was found by reading.
- **A new scenario in the simulation lost batches that the agents still had.** A backlog had pushed them out of memory unwritten,
  and a monitor that was asked for them said that it lacked them, which the asker took as final. It now says so only of
  batches that it has settled. In 10 of 500 seeds with long outages gaps remained, nearly all because the feed ran past a node
  whose batches were being fetched again. That needs a backlog larger than the log's memory, and is not mended.

## What the simulation's restarts showed

About one simulated restart in 40 left a gap, and three of 9,375 other seeds did.

| Cause | Change |
|---|---|
| The first three monitors to return took all the work, though two of them were slow | For 2 s after an outage nobody counts as colder than the others |
| A monitor that was given partitions counted as catching up for 2 s, however slow it was | For 1 s, and after that only if it gains |
| A slow monitor came back after its rest while it was still saturated | It stays out |
| One lost message cost an archived slice a copy for good | Every 2 s the archives count the copies of the slices that have been checked since |
| A search gave up on the archives of workers that were still starting | Its second try waits for them |
| An archive's repair took 10 s for a few kilobytes, after lost messages | It is paced by its bytes, and ends once nothing is wanted |
| A monitor that returned from a cut took its open questions for unanswered | Only time in which it takes turns counts |
| A monitor that heard neither holder took an exited node's pieces for lost | It gives up only while it hears every worker |

Waiting for every archive was the first try, and made 13 of 163 restarts fail: a saturated monitor held each round up for 2.5 s. Those are now not asked.

## Cold monitors and the compiler

On 5 cores, in the 24 s after five monitors met 150,000 messages a second, the compilers took 41% of their time, and judging 11%. These are single runs.

| Options | Core-seconds | Greatest age of `checkedThrough` |
|---|---|---|
| As released | 122 | 7.2 s |
| Ten times the thresholds for the engine's code | 123 | 4.4 s, but the simulator fell 13 s behind |
| About six times all thresholds | 122 | 5.3 s |
| No optimising compiler | 74 | 1.8 s |

The cores were full in the first three, so those show no gain, and the last would cost a warm monitor its speed. Nothing was changed.
The simulator's own compilers mattered as much: without them the released options reached 3.1 s.
On 8 cores [`all-killed`](audit-of-0.5.0.md#the-scenarios) then passed once and failed once. In the failure the ledger was back after 9 s, not 7, and the monitors skipped twice.
Checking runs at a lower priority for 10 s after any skip, which may hurt where the load shares the machine. That was not tested.

## Not built

| Option | Why not |
|---|---|
| A class-data archive | 7.1 core-seconds until the ledger was ready, against 9.3. But it fits one JDK and one set of file dates, takes 12 core-seconds to make, and a release may be read-only |
| A shorter step log before the checkpoint | Its young events have no excerpts, so they would become gaps |
| Skipping when the replay will be late | It loses the outage's reports, and rules with no `history` then flag new keys for a minute |
| Wiped monitors wait until the others are done | A batch that only they hold could not be fetched meanwhile |
| Refusing agents before TLS while starting | About 1 core-second, and the agent could no longer say why it was refused |
| Dropping a replay's gaps that lie inside the leader's | The leader's says "late" and theirs says "never", and a monitor would have to read stored gaps |
