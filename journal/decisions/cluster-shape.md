# Every monitor holds the whole step log

This was the design of 0.1.0. [divided-design.md](divided-design.md) replaced it.

## The problem

The plan gave each monitor its own nodes' step log, and had searches cross between monitors in rounds. But the step log
must also survive any two monitors, so it needs three copies. With five monitors, three copies already cost 60% of
keeping everything everywhere.

## The choice

Each monitor gets every batch, as raw bytes from the one that the agent talks to. Only matching is divided: 60
partitions by key, each on three monitors, of which one acts.

What that buys:

- A search is a loop over arrays in one process. There is no protocol for it, and no way for it to half fail.
- Any monitor can take any partition. A returning one replays recent batches and adopts a peer's snapshot, which names
  the record that each node had reached.
- A takeover needs no election. A standby starts to act when the ledger's time for its partition stalls, and two acting
  at once is harmless, since ids are deterministic.

What it costs: reading and indexing is paid five times, and does not get cheaper with more monitors. The fleet's rate is
limited by what one monitor can take in.

The plan's design was not built, so the two were never measured against each other. The choice was made for
correctness and simplicity, on an estimate.

## The estimate was wrong

The guess was 50 ns a record for indexing and about 1 µs a message for the whole cluster. The reference load measured
6.5 µs a message at best: about 1.3 µs on each monitor. One monitor's engine alone, replaying the reference load on a busy
machine, in ns a message:

| Version | Reading | Judging, before ageing sets in | Judging, after |
|---|---|---|---|
| Standby 11 s behind, judging nothing (16 s of step log) | 460–520 | 90–110 | 850–890 |
| Standby judges as it goes (23 s of step log) | 460–530 | 230–270 | 480–540 |
| Pages in shared slabs; senders and keys read ahead in batches | 490–550 | 230–280 | 510–540 |
| Most footholds without names; due records read ahead | 440–560 | 210–280 | 430–480 |

The machine's load moved between runs, so only the second row is a clear gain. The profile is flat and is nearly all
cache misses: a cold record, its values, its predecessor's `next`, the sender's list of receives, a key's block. Two
guesses did nothing measurable: that array headers were a large share of the misses, and that overlapping the misses
would hide them.

**The lazy standby lost.** It seemed free to let a standby store events and judge nothing. But it had to keep every
trigger until its window closed, plus ten seconds in case a report had to grow after a takeover. So nearly every flow
outlived the step log there and needed an excerpt, which costs more than the verdict that would have freed it. See also
[replicas-or-checkpoints.md](replicas-or-checkpoints.md).

## Five monitors of two cores

The goal was the reference load on five 2-core monitors. On 2-core virtual machines, whose network tunnels run on the
same cores, a monitor's process got about 1.35 cores:

1. A cold start at the full rate collapsed at once. The compiler took 27 core-seconds of the first 70 s, the network
   thread starved, and agents failed over from one busy monitor to the next, each time with a TLS handshake. 380 idle
   nodes alone cost a cold monitor 0.7 of a core. Batches now go every 100 ms and not every 50, and runs begin with a
   ramp.
2. With a ramp they held about 800,000 messages a second, and began to skip at about a million.
3. After a skip they never recovered. Each loss made every open match be judged again, reading its cold records and
   naming its key in a gap: 37% of the CPU, and the ledger's share on top. A sweep now reads no record, passes over what
   is already flagged, and names keys only within a budget.

Pinned to four cores each, with the tunnels on other cores, they kept up, at just under two cores' worth of CPU apiece. From
that I guessed that 4-core machines would do, and was wrong: the tunnels left 2.7 cores, and a later build on other hosts
needed 2.8 even where it had eight to use. It skipped from the top of the ramp onwards and left 87% unchecked. I suspected a
regression, but in three side-by-side runs at a tenth of the load the later build used 2 to 5% less CPU. That leaves the hosts,
the pinning, or something that shows only at full scale. On 8-core machines there was no gap, even with two monitors
killed. The current figures are in [docs/performance.md](../../docs/performance.md).

## Two cores, pinned

With the tunnels on other cores, five monitors pinned to two cores each held the reference load with no gap for about
95 s. They did it by dropping their standby copies and handing partitions to each other, always saturated. Adopting a
partition means reading the step log again for it (15% of one profile), so the relief cost as much as it gave, and they
began to skip. Nothing false was reported and nothing was missed, but 47% of the run's triggers were unchecked.

## Two cores, at last

Four changes together brought the load onto true 2-core machines. They were not measured apart there.

| Change | Worth |
|---|---|
| [Overlap the engine's cache misses](cache-misses.md) | 15% of the engine |
| [Keep state out of the mapped file](state-in-memory.md) | The difference between collapse and no gap on 8 GB |
| [Give up standby copies by measured capacity](overload.md), and take them back only with idle time | A slow host stays current for its own keys |
| [G1](monitor-jvm.md), and [fewer ledger rounds](ledger-rounds.md) | No pause long enough to look like a death |

A monitor then needs about 1.35 cores, and hosts of one kind differ by 1.6 times. So there is no slack: in the first such run four of
five had dropped their standby copies at the peak. A ramp of 40 s was too short for the compiler, which takes 20 to 29 core-seconds,
and 90 s was enough.

**Killing two of them at the peak still costs a gap:** 8.8% of that run's triggers. One survivor had dropped its copies before the kill,
and another did just after, since each now took in and relayed a third of the agents. Only the one fast host kept all 36. By my estimate, three
monitors of 1.4 cores have about the CPU that reading three times and matching once would need, with none left to rebuild a partition.

## The tenfold burst

The goal is 15 million messages a second on 40 cores. One engine needs 620 ns a message, which is 9.3 cores on each of five 8-core
monitors before the network. So it cannot pass, and the runs only show how it fails.

| Attempt | Result |
|---|---|
| Skip time, and shed at most half the keys | The monitors fell 70 s behind |
| One capacity for each monitor, and a leader that flags for all (044867a) | `checkedThrough` stayed within 10 s. 11 of 12 partitions were shed, and time was skipped as well. Skips went on for 20 s after the burst, and shedding for 35 s |
| No shedding where it cannot help, and less inlining (ae32e7c) | More reports (4,987 against 3,000) and half the gaps, but skips for 26 s after the burst |

The second run's profile, from two monitors:

- **Step windows took 37 and 55% of the engine's workers,** nearly all in searches, though one partition in 12 was left. A burst puts
  ten times the records between a release and its truck's steps.
- **The one network thread was saturated, half of it in TLS.** Each monitor takes in the fleet's whole stream and relays its fifth
  four times. Heartbeats and acknowledgements were late, so agents failed over, and handshakes took nearly as much again.
- With everything shed, the best monitor read about 3 million messages a second.

`verify` did not finish that run in 8 minutes: it tried every gap of a trigger's time, and there were 17,000. An index
took a lookup among those gaps from 7.2 to 0.4 µs. The third run's `verify` was still stopped after 10 minutes: its one sample was
in a search for a step window, on the main thread. So no burst at full scale has a verdict.

## What is left to try

- **Divide the step log,** as first planned. Only that lifts the limit of one monitor's intake, which is what the burst runs into.
- **Index on three monitors, not five.** The other two would only store bytes. That saves up to 40% of reading, at the
  price of a replay at some takeovers.
- **Let agents mark a record's partitions,** so that a monitor need not bind patterns for keys that it does not hold.
- **A network thread for each peer, and native TLS.**

## A thousand machines

The rehearsal on 100 machines passed with no gap. The run on 1,000 did not, and only part of the cause is ours:

- Some machines' tunnels had missing or silent links from the start. The simulators reached 1.1 million messages a
  second, not 1.5, and messages that were held up for seconds really broke the rules' deadlines: 78,000 reports where
  about 4,000 were planted.
- That is a flood, so the limit on reports for each rule turned the rest into gaps. The limit was sized against a rule
  that is wrong, and no thought had gone to a fleet that really is breaking a good rule everywhere.
- For 100 s the monitors were never more than 130 ms behind with 994 agents. Then nodes fell silent, every open match
  was flagged, and the monitors fell 6 s behind and skipped.
- `verify` needs minutes for that many reports and gaps, and was stopped unfinished after 170 s, when the machines had
  to be returned. So the run has no verdict.

A second try should first replace the machines with bad links, and keep time for `verify` after the others are gone. It was not
made: it costs over 300 core-hours, and fewer were left. What a monitor sees of a large fleet is its connections and their small
batches, so 1,000 simulated nodes were run on ten machines instead. That passed, at 1.11 times the cost of 40 nodes.
