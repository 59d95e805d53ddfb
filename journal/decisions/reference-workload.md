# A workload whose every violation is planted

## The problem

"With no planted bug there is no report" means something only if the workload cannot break a rule by bad luck. The same
workload must also meet a dozen figures at once, at any rate, on a simulator and on Pekko.

## Hot trucks and the five-step window

A truck's steps count from the first that has the release in its past. Suppose any second actor may send to the truck. The
dock releases, then tells a busy actor something, and that actor's message overtakes the dock's queue. Every message in
that queue is now a step after the release, and a hot truck has many. Three cures were weighed, on paper only:

| Cure | Verdict |
|---|---|
| The truck counts its own steps | It cannot know which of its earlier steps already followed the release |
| Reserve the truck, and stash all else | One flow for each round trip. The hottest truck has about 800 flows a second at full load |
| Only the home dock sends to a truck | Chosen. The release is always step 1, and a checklist puts the confirmation at exactly step 5 or 6 |

The cost is that no healthy flow reaches its truck first by an unrelated path. That case is not exercised by this load.
`WorkloadTest` delivers messages with random delays of up to 80 ms and has the verifier judge all 20 rules; it passed on its
first run. Deadlines in time cannot be safe by construction, so near misses keep 1 s from them.

## Holding the rate

Flows last 15 s on average, so a fixed rate of orders gives too few messages at first. Filling up with telemetry would have
diluted the matched share by about an eighth in a run of a minute. Instead the generator has a budget in messages, charges
each outside event what it sets off, and starts a flow whenever no truck is due. Waits are counted in the same unit. The
sequence then depends on the seed alone, and a burst does not leave millions of flows to drain. In exchange a tenfold burst
makes the waits a tenth as long.

The first measurement, on 40 nodes, had 74.3% of messages between nodes. Taking one local message out of each flow gave
76.1%, with 26.4% matched.

## What went wrong

- One near miss re-armed a timer until its confirmation came. When a killed node took the confirmation with it, the run
  never ended. It now gives up.
- On Pekko, one shared behaviour made reports name every sender's class as the class that set it up. Each kind now has its own.
- The first live runs had small gaps at start-up. The first guess was a key's `Book` waiting on a lagging node, and a fix for
  that changed nothing. The cause was a step window that met a new truck's start just ahead of the slowest node, and took
  "not yet known" for "lost".
- The design's model has 5% of races ordered by accident after 200 ms. Here news spreads faster: with the ack 0 to 2 s old,
  `preceded by` catches 1% of the races at a tenth of the load, which suggests some 20 ms. Docks tell their node's gateway of
  each release, and gateways reach everyone, which is the likely reason. So most bugs of this kind are violations only of
  the `through` and `caused by` rules, and searches that end in "no" are rarer than in the model.
- `picked-up` and `billed-as-debited` are closed by their history alone, and supply the open matches. A loss could hide the
  event that closes them, so in the first run of `lab/check node-killed` all of their open matches went under a gap. With the
  monitors also falling behind on an overloaded machine, 25% of triggers were unchecked, against a goal of 1%.

## Moves

In one run of `lab/check pekko-moving`, the ground truth shows 1,312 shipments that received their ack on one JVM and asked
for their release on another, and 4,895 that were passivated in between. There was no false report and no gap.

## The simulator's speed

A worker thread handles 490,000 to 600,000 messages a CPU-second at 150,000 a second with no sockets between workers. At
1.5 million a second over five or six threads it handles 360,000 to 460,000. That includes the ground truth and the
recorder's application side, but not the recorder's sending thread or the collector. The largest single costs in a profile
were writes to the recorder's ring and to the mapped log. Nothing was tuned.

## The first working version

Commit 2d289de is the first on which `./causeline bench` passed: 61,684 messages checked per monitor core-second (10.3
million messages, 167.7 core-seconds). That is one run, on a 32-core machine with a load average near 60.

## On 50 Pekko machines

Before the first run we added a step that places every shard, since 2,600 shards behind coordinators on one small machine
seemed likely to break the rules' 5 s deadlines. We did not try without it. The run passed at the first attempt.

The first run on 4 busy JVMs had no wrong report, but 2 gaps, over 4 of 10 million triggers: "the order of two events could
not be found". The one flow that we looked at was 62 s old, at the edge of the step log. The same command had no gap after
the search learned to use an ack's footholds when only its receive has expired.

## A cheaper simulator

The simulator made 200,000 to 300,000 messages for each core-second of a worker, and a tenfold burst needs 15 million a second.
These runs are on shared cores, against a stub that acknowledges batches, so they are rough.

| Change | Worker, messages a core-second |
|---|---|
| As it was: 2 threads, 80 nodes, 300,000 a second | 307,000 |
| Huge pages, the parallel collector and no customized method handles: 1 thread, 40 nodes, 600,000 a second | 945,000 |
| The same with G1, and envelopes handed over in memory: 2 threads, 130 nodes, 600,000 a second | 648,000 |
| That with the parallel collector | 577,000 |

Every simulated node has its own recorder, and so its own method handle for each field. The JVM compiled each apart after 127 calls, and reading
fields was a fifth of a worker's time. G1 stayed, since the parallel collector gained nothing here and would pause for a full collection in a long run.

Each pair of workers had a socket, in one process too. With 60 workers and a round of 1 ms, a write would carry about four messages.
A worker now has one link to each other process, and the worker at its far end passes envelopes on in memory.
Over half of what remains is the real recorder and its sender, which the load must keep.
