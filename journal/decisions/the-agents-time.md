# Where the agent's time goes

The promise is that an application's p99 rises by at most 3%. **It is still broken.** Each step towards it was measured by itself, in whole JVMs.

## Each step by itself

`bench/mirror run --cores-a-node 2 --phases steady:38-58`, with one variant for each row, on a quiet machine of 32 cores. So the JVMs are young, and have a core less than in [the manual's runs](../../docs/agent-cost.md).
Changes are in percent, with 95% intervals. Processor time includes the agent's process. The last two columns are in percent of a core. The rows that leave parts out used switches that were never released.

| `sharded`, 8 rounds | p99 | p50 | Processor time | Compilers | The agent's process |
|---|---|---|---|---|---|
| No agent | 5,366 µs | 2,194 µs | 41% busy | 1.04 | |
| Only the agent's process and its threads | | +0.6 (-1.4 to 2.7) | +1.2 (0.1 to 2.2) | 1.10 | 0.64 |
| And the added fields and the probe, with no hook | | +0.9 (-0.9 to 2.8) | +1.8 (0.9 to 2.7) | 1.40 | 0.65 |
| The whole agent, before | +16 (-6 to 45) | +5.9 (4.7 to 7.3) | +4.7 (4.1 to 5.3) | 1.21 | 1.42 |
| With [mailboxes and frames past the hooks](the-frameworks-own-traffic.md) | +13 | +6.1 (5.4 to 6.8) | +5.0 (4.4 to 5.7) | 1.56 | 1.39 |
| With all routes, shared writers and [the sender's changes](the-sender-and-the-start.md) | +11 | +5.4 (4.1 to 6.8) | +4.5 (3.6 to 5.4) | 1.43 | 1.10 |
| And [generated writers](the-generated-core.md) | +16 (-2 to 38) | +6.0 (4.6 to 7.5) | +4.8 (3.9 to 5.7) | 1.58 | 1.10 |

| `accounts`, 6 rounds | p99 | p50 | Processor time | Compilers | The agent's process |
|---|---|---|---|---|---|
| No agent | 8,435 µs | 3,053 µs | 49% busy | 1.56 | |
| The whole agent, before | +19 (8 to 31) | +15.3 (13.8 to 16.8) | +10.4 (9.8 to 11.0) | 1.77 | 2.28 |
| With mailboxes and frames past the hooks | +18 | +15.1 | +10.0 | | 2.25 |
| And generated writers | +22 | +15.8 | +10.2 | | |
| With all routes, shared writers and the sender's changes | +17 (6 to 28) | +12.4 (10.9 to 14.0) | +8.4 (7.7 to 9.0) | 1.97 | 1.85 |
| And generated writers | +22 (11 to 33) | +13.0 (11.8 to 14.3) | +8.5 (8.0 to 9.0) | 2.12 | 1.87 |

- **Mere attaching** costs 1.2 points of processor time for the agent's process with nothing to send, and 0.6 for the fields and the probe. The intervals overlap.
- **A third fewer cache lines gained no time in `sharded`.** The framework touches about 10,000 lines for a message, so the agent's share fell from 4.4% to 3%. The runs cannot tell a gain of one point from none.
- **`accounts` gained 2 points,** from the journal's route and the sender.
- **Young JVMs compile more than before.** One run of `bench/mirror traps` on crowded cores found no large method of the framework's that the agent makes them compile again: from 40 to 80 s it had 16 traps, and 14 before, all in its own methods.

## The release

At 801f4bdb, with 3 cores a node. [The manual](../../docs/agent-cost.md#the-applications-latency) has p50, p99 and the commands. "Stolen" is the share of the cores' time that the host kept them waiting; a run should have under 0.5%.

| Case | Processor time | The agent's process, percent of a core | Stolen |
|---|---|---|---|
| `local`, aged, 5% busy | +11.5 (10.2 to 12.8) | 1.22 | 0.45% |
| `accounts`, aged | +7.0 (6.4 to 7.6) | 1.62 | 1.0% |
| `sharded`, young | +4.6 (3.5 to 5.7) | 1.01 | 0.4% |
| `sharded`, young, in a burst | +3.8 (3.2 to 4.5) | 4.93 | 0.4% |
| `sharded`, aged: **discarded** | +4.6 (3.9 to 5.3) | 1.22 | 11% |

The discarded run had p99 +3.2 (-1.0 to 7.5) and p50 +5.3, on a plain p99 of 9.9 ms. `local` is no better than 0.6.0's +4.3 (2.4 to 6.2), and may be worse; the two were not run side by side.

| Side by side on separate cores, one run each | Before (debb4629) | The release | Target |
|---|---|---|---|
| The agent's process in a burst of `local`, percent of a core | 5.32 | 4.43 | |
| The start, median of 7 | +1.03 s (0.92 to 1.77) | +1.14 s (0.95 to 1.31) | +0.4 s |

One trace each of `bench/mirror footprint` gave 310 lines a message for `sharded`, 711 for `accounts` and 481 for `bookings`. Inlined hooks add at most 50, 97 and 122.

### After the packages were untied

At f9a96917e. `sharded`, aged, had processor time +4.4 (3.9 to 4.9), with 1.1% stolen. One trace each gave 242 lines a message for `sharded` and 481 for `bookings`, with at most 63 and 151 inlined.
The moves changed no work on that path, so 242 against 310 shows how much traces differ. The trace of `accounts` passed the tool's limit of 4 million instructions.

| Found while the manual's older figures were taken anew | |
|---|---|
| An ask adds 2,086 ns and 765 bytes, and in a second run 1,929 ns. 0.6.0 added 1,114 ns and 560 bytes | They were not run side by side, and we did not look for the cause |
| A task in a long queue adds 880 ns and 2 kB, and in a second run 1,016 ns. 0.2.0 added 15 ns | Each of a root's tasks is now kept in an `IdentityBag`, which copies a leaf of up to 256 for each change. That cause is read from the code |
| Races are 1.20 and 1.25 times as frequent. 0.2.0 had 1.09 and 1.12 | The host took 1.7% of the cores' time. The control with no agent was not repeated; it once gave 1.00 and 0.95. With no idle core, an older agent raised the races by 15 to 80% |
| A first run of `sharded` gave p99 +24.9 (19.3 to 30.9), and is **discarded** | The agents seem to have found the rings that `agent-cost` had left on that machine. They kept offering them to a stand-in that did not know their nodes, at 3.7% of a core. Run `bench/mirror` first |

The runs of Ditto and of the races are of ccd5a1958, before the moves. Ditto's first pair also ran beside those rings.

## What stands in the way

- **The floor.** The process, the fields and the probe cost 1.8 points of processor time in `sharded` with no hook at all. An earlier agent with only stamps and raw records cost 2.3, and 2.4 of p50. That leaves under one point for all the rest, which costs about 3.
- **Interpreting the plan was not the cost.** Generating it away gained nothing. What is left seems to be spread over some 300 lines in many hooks.
- **In a burst** each point of processor time adds about 5 to p50, and the agent's process is about half of the points.
- **Records.** `accounts` has 3.5 a message and Ditto 6.7. Fewer need new formats, and [leaving out both of a persist's records](records-only-where-order-branches.md#a-persist-in-one-record) gained only 1 point of 8.
- **Precision.** Six young copies give p99 to about 20 points either way, so 3% cannot be shown with fewer than some hundreds.
