# Costs that go by the clock

## The problem

[A quarter of a message's cost](where-the-time-goes.md) was in threads that do no work for a message. They also take a throttled monitor's time, whatever its share.

The lookout showed what a waking costs on these virtual machines. It reads a few counters, and took 120 µs each time, of which about 45 were for sleeping and waking. The rest is cold caches.
So nothing here made code faster. Each change makes something happen less often.

## What each change gains

Figures are ns a message, with wakings a second in brackets. Each is one run of five monitors of 5 GB on ten cores, from a tape of the reference load, and each row includes those above.
The machine's pace moved by up to 7% between these runs, so only large steps count.

| Change | Threads | Before | After |
|---|---|---|---|
| The lookout looks every 10 ms for each 256 MB of free heap, and at least every 100 ms | `lookout` | 42 (500) | 5 (50) |
| Monitors look for forked sends with no entry in the ledger, and every 6 s while the groups stay the same | The ledger's and the API's | 310 (1,760) | 234 (1,165) |
| Long rounds end by cluster time | The same | 234 (1,165) | 222 (1,030) |
| Agents send four slices at a time while the cluster is calm | `exchange` | 177 to 202 (824 to 993) | 123 (586) |

On a quiet machine of 32 cores, `PHASES=1 bench/monitors 1500000 400 75` ran once before all these and once after. Neither run had a gap or a wrong answer. `linking` did not change, and shows the pace.

| | Linking | Agents | Ledger and lookout | Compilers | Messages a core-second | A report's delay: median, p99 |
|---|---|---|---|---|---|---|
| Before | 414 | 153 | 276 | 204 (3,529) | 510,000 | 1.18, 1.96 s |
| After, and with four compiler threads | 388 | 95 | 162 | 122 (567) | 623,000 | 1.06, 1.71 s |

## Reads that were writes

A read of the stored reports proves that it is current by sending a barrier through the log. Since agents give forked sends their lines, each monitor read the groups every 2 s.
That was 2.5 entries a second beside the 2.5 of a calm cluster, and each broke up a long round. A stale answer does those hints no harm, so they now need no proof.

## Long rounds by cluster time

A long round was a hold of 365 ms after the last entry. With the commit it drifted against the leader's pulse, which goes by cluster time, and a calm cluster still had 3.9 entries a second.
Findings had to be ready 65 ms before the hold's end, or wait for the next.

Now all monitors send 40 ms after each multiple of 400 ms. There are 2.5 entries a second. From a report's making to its acknowledgement, the median fell from 440 ms to 290.
A slice is sealed about 40 ms later on average, so a report gains about 100.

## Agents' long rounds

[We had turned these down](batches-in-rounds.md) for the time that they add. But with the ledger on the same grid, no slice could be sealed sooner: a report's median delay was 1,129 ms without them, and 1,125 with.
Each pong says whether the cluster is calm. An agent whose clock is in any doubt keeps to short rounds.

The price, while calm:

- A machine that is lost takes 100 ms more of its records with it on average, under its gap.
- A monitor may pause for 800 ms before an agent leaves it, and not 1,000.
- A clock is measured half as often. Its error grows by 0.1 ms, and a standstill of all monitors may pass for a slew if it is under 40 ms, not 20.

## The compilers' threads

All of them must exist from the start, [to be lowered](cold-monitors.md), and on 32 cores there were 15. The JVM wakes them all for each method that it queues. Four are what it picks for 8 to 15 cores.
What that costs the cold start of a large monitor was not measured.

## What did not work

| Idea | Result |
|---|---|
| Take code that is never optimised out of the counting tier sooner, with thresholds of 0.01 and higher ones for the first tier | In two of five monitors: the ledger 138 and 137 against 136, and the optimiser 153 and 164 against 105 to 135 |
| A tenuring threshold of 1, and two collector threads | The collector 22 against 17 to 26 |
| `SweeperThreshold=10`, so that JDK 17 goes through its compiled code less often | The sweeper 0 to 17, against 0 to 29 |
| Heartbeats every 200 ms while calm | Not built. A slewed clock would move by more between two than the 30 ms that show a freeze |
