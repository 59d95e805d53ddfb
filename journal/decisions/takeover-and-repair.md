# How monitors cover for each other

## The problem

Any two monitors may vanish with their disks, and there must be no gap and no report later than 10 s. A gap is always
an honest way out, so the danger is a design that reaches for one whenever something is merely late.

## The log stands between the network and the engine

The first idea was a bounded queue from the network thread to the engine. It was dropped on paper: a lagging engine
would then make its monitor a bad intake and a bad third copy, and replay, catching up and live checking would be three
paths. Instead every batch goes into one log, in any order, and the engine reads it by time at its own pace. A
restart, a long pause and a failure of the engine all recover the same way.

A batch is given up only when a peer that is past it says outright that it lacks it. In the first draft an answer
ended with "I have sent all I have up to N", which turns one dropped message into a loss. It now names the first batch
that it sent.

## No agreement on who acts

Leases in the ledger would have put an election in the path of every takeover, since the leader may be among the dead.
They were not built. Report ids are deterministic, so two monitors acting at once cost only work and slightly high
counts. Each monitor decides from heartbeats, and stops only when it sees a better one begin. A peer counts as live only
if it echoes a recent heartbeat, so a one-way cut looks the same from both ends.

I assumed that a needless takeover is cheap. It is not: it judges every open match again. The first version took over
whenever the ledger was 2.5 s behind a holder's own progress. A silent node causes just that on all monitors at once. Even
at 7 s, a run with one node of 40 killed had 68 partitions' worth of acting for 60 partitions, at the worst moment. The
rule now waits 10.5 s if another holder is visibly at work, and a returning monitor waits 4 s.

Placement is rendezvous hashing with a quota for each rank. With five monitors the 60 partitions get the 60 ordered
triples, so one or two deaths leave exactly 15 or 20 to each survivor. Plain rendezvous hashing was not measured.

## What the seeded simulation found

It was first run against a stand-in engine that only tracked holes, then against the real one. Nothing below had been
noticed in a run on real processes.

| Fault | Seen as | Fix |
|---|---|---|
| A cut-off monitor's feed ran on through an empty log, and then took what it had missed for too old to fetch | Most of 37 failures in the first 200 seeds | Out of touch, the feed stands still. Only a replay's start or a skip makes a batch too old |
| Fetched batches pushed unwritten ones out of memory, and the index still said "held" | 33 of 1,000 seeds had a gap | An unreadable batch becomes missing again |
| Snapshots were asked of a stuck monitor, because it still said that it acted | A monitor stayed at 25 of 36 partitions | The source must also be current |
| During replay, a node that had just joined moved the engine's time to the present | Every other node "fell silent" | The engine's roster time stays with the feed |
| Adopting one partition skipped an unread node's past for those already held | **False report**, 2 of 240 seeds | The engine is told where its input starts, once |
| The first monitor to get a node's backlog closed its silence gap, while another still vouched on the strength of it | **Silent miss**, 1 of 400 | The gap closes at the ledger entry that ends the silence |
| A copy that stood by let a late event pass unjudged, and trusted "no match so far" after taking over | **False report**, 1 of 200 | That note is void after standing by |

I had guessed that 16 s of replay would do, as chains need only 10 s. But a snapshot leans on its maker's step log for
every event too young to have an excerpt, so the taker replays a whole step log.

The first 10,000 seeds had six failures, all needless gaps or slow recovery. In three, two healthy monitors could not
reach the leader while a third was slow or dead, so some partitions had no holder that could work. Any current monitor
now stands in. At commit 4aaee96 all 10,000 pass, in 251 s on 10 threads of a busy machine.

Three of the test's own faults were mended too. It demanded proof that an ack older than the step log was missing,
which the engine rightly leaves unchecked. It struck a second pair of monitors while one of the first was still
recovering, which is three failures. And it charged a slow monitor for work after the slowness had ended. Message loss
now also stops when the faults are mended, before the cluster must settle.

## On real processes

Five monitors on one shared 32-core machine, 40 simulated nodes, 150,000 messages a second, the 20 reference rules, one
run each, all checked by `verify`:

| Fault | Violations reported | Gaps | Slowest report |
|---|---|---|---|
| Two killed and wiped, the leader among them, and restarted | 468 of 468 | 0 | 1.3 s |
| Two paused for 15 s, the leader among them | 346 of 346 | 0 | 2.5 s |
| All five killed for 3 s, first version | 298 of 422 | 417 | 38% of triggers unchecked |
| The same, after the changes below | 387 of 387 | 0 | 15.3 s, so 37 were late |

The first version blamed all 40 nodes for the monitors' own outage, and skipped a 25 s backlog because it would have
taken over 4 s to work off. That backlog is late either way, and skipping it costs every open match, so it is now
checked if that is [soon done](overload.md#a-gap-that-needs-no-engine). It also saved checkpoints that were ahead of the stored findings; they now wait.

That run had been lucky. The audit, with smaller heaps and two disks wiped, had 50 to 98% unchecked: the feed took an
empty log for a quiet one, ran on to the present, and then read the agents' backlogs one node at a time. It now waits
for every node that the ledger calls live. With all five down for 10 s and two wiped, 343 of 343 violations were then
reported, 45 of them late. The simulation had missed this, because it asks only for honesty after an outage.

## A worse copy must not win

Three faults had one shape: a copy that lacked something took the place of one that did not.

| Found by | The copy | Now |
|---|---|---|
| `no-majority` | A current monitor stood in for one that was replaying, and fetched a snapshot 60 s older than its own step log | It waits until the two are within a third of a step log |
| A power loss on separate machines | Probably a monitor's own checkpoint from minutes before, restored while the owner was briefly unheard | An old checkpoint is restored only when all are heard, or the replay has ended |
| `full-disk`, which passed with 5.6% unchecked | A standby had forgotten matches for lack of room, and took its partitions back | It drops such a copy and fetches it again |

## Who checkpoints

At first only the acting monitor checkpointed a partition, to export each once and not three times. That
[held up a restart of all five](restart-of-all.md), and a disk lost in it made keys older than the log a gap.
