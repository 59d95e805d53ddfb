# What the ledger costs

Figures are from `CostBench`: five processes with TLS and a monitor's JVM options, writing as monitors do, on three cores of a busy
virtual machine. Each is one span of 20 to 25 s after a minute or more of warming, in cores for all five. The bench's own writer is
in them, about 0.007 when idle. Its reports have 24 events.

## The fixed cost is wake-ups

Five idle monitors used 0.45 cores, about half of it in the ledger. We expected JSON, since the head is rewritten with each entry. But
`/proc` showed about 130 µs of CPU for each time that any thread woke, whatever it then did: its caches are cold. An entry woke
some 200 threads in all. So each step removes wake-ups, or makes the code that they run smaller.

| Step | Idle | Five entries a second | 60 reports a second |
|---|---|---|---|
| Before | 0.19 | 0.25 | not measured alone |
| Progress alone waits for the next entry, or 0.5 s; reports are packed | 0.13 | 0.22 | 0.41 |
| It waits 1 s; heartbeats each 500 ms; timers each 400 ms; appends stay on the network thread | 0.089 | 0.21 | 0.44 |
| The same, with lower compile thresholds (side by side with the row above) | 0.069 | 0.155 | 0.33 |
| Rounds of 200 ms, not 120; one network thread each way; no sleep between appends | 0.065 | 0.11 | 0.25 |

- **The thresholds were the surprise.** `monitor.directives` keeps this code from the optimiser. But the JVM runs a method with
  profiling counters until it first offers it to the optimiser, and only then compiles it plainly. At ten calls a second that takes
  half an hour. A fiftieth of the threshold saved a quarter of the cost.
- **Ratis's own thread settings** gave one network thread each way, but it takes two seconds to stop such a thread. That doubled the
  tests' time, and would have slowed every regrouping. Each life now brings its own. The two directions must not share one: a follower
  that gets an append waits there for its own election to end, and that election waits for its calls.
- **What it cost:** an election starts after 1.0 to 1.4 s, not 0.6 to 1.1, and a report waits a median of 130 ms, not 95.

Not built:

| Option | Why not |
|---|---|
| No heartbeat to tell of a commit | It halves the messages, but followers then see each entry a round late, and every verdict waits for that |
| The leader vouches for the time under a lease, with no entry | It would remove the five entries a second. But a new leader that does not yet know the time could then date a node's joining before a time already judged |
| A transport of our own in place of gRPC | By our count five wake-ups for each append, not nine. It would be a second network stack to secure and test |

### Whole monitors

Five monitors with TLS on three cores, which they shared with `sim` (40 nodes), after 35 s at 30,000 messages a second. One run each.

| | Idle | 4,000 messages a second |
|---|---|---|
| Target | 0.1 | 0.3 |
| With the ledger above | 0.20 | 0.58 |
| Agents and peers on the exchange thread, lower thresholds for the network, idle heartbeats each 300 ms | 0.15 | 0.54 |

Neither target is met. In the last row the exchange thread takes 0.05 and 0.22, the ledger 0.05 and 0.13, the engine's two loops 0.02
and 0.10, and the compilers 0.02 and 0.05. At 4,000 a second the cost follows the nodes and not the messages: each sends ten batches
and ten pings a second, and each batch is relayed twice. What is left to try is fewer, larger batches from a quiet node, and engine loops that sleep until
they have work. The slower idle heartbeats were not kept, since they leave less margin before a monitor is taken for dead.

## A report is packed once

Each of five monitors parsed every report, worked out its shape, and wrote it out again. Now the finder does that once and compresses the
JSON. The others store those bytes, and index them by a few fields that travel beside them. Writes gather in a map, not in RocksDB's
indexed batch. One voter's applying thread went from about 300 µs a report to about 55.

| Reports a second | Before | After |
|---|---|---|
| 600, on three cores | 1.6 cores | 0.8 cores |
| The most on three cores | 1,390 | 4,175 |
| 5,000, on six cores, for 75 s | | 4.5 to 5.0 cores; p99 1.2 to 1.4 s |

At 5,000 a second the finders, the appliers and RocksDB's compactions take about a third each, and compactions grow with the database.
Letting the optimiser have Jackson cut the finder's share by 40%, but took half a core for 40 s to compile. It is left out, since only a
flood would gain. The finder also reads each report back, about a third of its work, and that stays: see [the faults](ledger-faults.md).

The crash suite, which pages through all reports after each fault, once fell ever further behind its own writers and failed. We blamed the
longer rounds, since a read's entry rested for up to a round, and a shorter rest did help. But its processes also held every report in a
small heap. Once they held a page at a time, twelve rounds passed in 217 s. The rest is now 50 ms at most. Pages of 3 MB would help more, but clients are promised
pages of 1 MB. So one reader still cannot follow 5,000 reports a second.

## Monitors that do not vote

| Option | Against it |
|---|---|
| Ratis's listeners | The leader sends every report to 39 others, and each restart is a change of Raft's configuration |
| Full copies that pull committed entries from a voter | Less new code. But each stores every report, and copies the whole database when it joins and after each restart of the voters |
| No copy: it follows a voter's small state, and passes reads on | Chosen |

These were weighed by reading, and only the third was built. It also left recovery untouched: such a monitor is simply one with an
empty disk, which a recovery already knew how to enlist. When a vote falls free all of them see it at once, so the leader hands out
the seat before anyone copies the database.

## Retention

The leader finds what has expired and names it in a command, so that applying stays cheap and alike everywhere. A node that was killed
is a loss that bears on verdicts, and the roster is where a restarted engine learns of it. So it stays until every rule is newer than
its end, whatever the age limit. Nothing expires by default, since a deleted gap reads as health.
