# The story of a key

**Need.** "What happened to shipment 526?" had an answer only if it broke a rule. The monitors hold every record for minutes or days, so the answer was there.

| Choice | Instead of | Why |
|---|---|---|
| Read every piece of the time asked for | An index of values | An index costs every message something, and stories are rare. Nothing on the path of a message changed |
| Sieve each piece by its column of values (`BatchReader.holds`) | Decoding it | 30 ms against 260 ms of a core for 3.35 million records in 7,640 pieces |
| Read the log 128 KB at a time | A read for each piece | 9 ms against 58 ms for the same pieces, from the file cache. Opening a file for each cost twice the sieve |
| Find links with the `Graph` and `Chain` of reports | A second linker | A link is then real for the same reasons as a report's |
| Each monitor first reads the slices that it owns, and then any copy of what is still lacking | All copies at once | A third of the work, and two monitors may be dead |
| Pause while this monitor's checking is 1.5 s behind, or that of all 3 s | A low priority for the thread | That thread takes the log's lock, and would hold up checking when it was not scheduled |
| A job that the client asks about again | One long request | It gives progress, fits the API's time limits, and ends when nobody asks |
| Infer `held` from no report, no gap and a window that was checked | Storing verdicts | There are hundreds of thousands a second |

**Cost.** A story takes time in proportion to the rate and the time asked for, and gets none while checking is late. A sequence's verdict is only `not-violated`,
because nothing says whether the rest of the sequence happened.

## What went wrong

- Kafka's bookkeeping records showed as events. `StoriesTest` caught it, and `RecordType.isShown` hides them.
- Seed 119 said `held` of a trigger that was reported just after. A gap can say that it was checked late before the late report is stored. A story now asks the key's owner too.
- The first story on an idle cluster took 7 s, probably waiting for `checkedThrough`. A trigger that was decided while nodes ran no longer waits.
- At 300,000 messages a second on 8 cores, one story took 100 s and another 74 s, each until the load had ended. We first blamed the 400 TLS handshakes at the start.
  Thread dumps showed every monitor pausing, though checking was 0.45 s behind. The pause went by `workLagMs`, which is read from the ledger. With few findings
  that is written once a second, so the figure stood at 1.4 to 2.9 s, against a limit of 1.5 s. The limit now applies to the monitor's own partitions, and the ledger's figure gets 3 s.
- The same runs had gaps, and we suspected the stories. Of one run's 594, nearly all said that a node ran before it reached a monitor, or fell silent.
  In the next run we kept their times: all 20 ended within 13 s of the simulator's start, and the first story began at 55 s. Eight cores are too few for 400 handshakes at once.
- A story ended at `checkedThrough`, which trails a fresh report. Of 33 stories asked for as their reports came, 19 lacked the trigger and one was empty.
  It now reaches the latest report too, and none of 33 did. `TraceIT`'s check of this failed in one of two runs without the fix.
- Verdicts waited for the ledger only after the search. They now ask the keys' owners as matches are found. The gain under load is not measured.

## Times

By `bench/trace`, for the last two minutes. The first two rows are from before verdicts were asked for during the search.

| Messages a second | Log read | A key, ms | An actor, ms | A busy actor's page, ms | Checking |
|---|---|---|---|---|---|
| 1.5 million, 32 quiet cores | By piece | 1664, 2929, 1737, 1958, 1488, 1923 | 2673, 2309, 2127, 1871, 2187, 2100 | 208 to 479 | Lag up to 625 ms, no gap |
| 300,000, 8 cores of a busy machine | 128 KB | 2943, 1488, 1321, 1319, 1287, 1137 | 1572, 1310, 1514, 2496, 1331, 2124 | 247 to 1181 | Lag up to 634 ms. The simulator fell 2.1 s behind, and there were 158 gaps, whose reasons were not kept |
| 300,000, 8 quiet cores, after 55 s of load, with thread dumps | 128 KB | 6601, 2359, 3044, 1198 | 3264, 3336, 1626, 1988 | | Lag up to 560 ms |
| The same with no dumps, pausing by the monitor's own lag | 128 KB | 2070, 1627, 1669, 1620, 1578, 1375, 1474, 1457 | 1246, 1117, 1724, 1508, 1587, 1527, 1316, 1087 | | Lag up to 622 ms |

From the archives alone, the first run's 225 million messages took 6.3 s just after a restart, and then 1.4 s.

## Evidence

`TraceIT` compares stories from five monitors with TLS with the simulator's ground truth: with all up, with two killed, from the archives alone, and for a hashed key.

`lab/conformance/run stories` does the same inside the property test. Of 3,000 cases, seven failed:

| Seed | Finding |
|---|---|
| 119 | Fixed, as above |
| 40000000221 | Timed out on hours of empty slices. These are now passed over in blocks |
| 70000000488 | The story was true. The verifier placed three equal waits of one strand as a report's chain would have them, and never took a choice back. It now also tries them by their times |
| 100000001183, 100000001382 | The stories showed what they were sent. The test's agents turned a persist under an older plan into a send, which the recorder never does. They now keep it |
| 100000001181, 130000000298 | They failed without stories too |

Later runs found seed 7000000300061. A concurrent pair has one report, which is listed under the values of one of its triggers. The other event looked only under its own, and was said to hold.
In that seed its own trigger did hold, but transfers from A to B and from B to A would break a rule both ways. An event now also looks under the values with which it is a match.

## Sieving on several threads

A story of 70 s of the reference load took 1.4 to 1.7 s on five monitors that shared ten cores. Three quarters of that were the search, in three waves, since the voters read two at a time.
A monitor's part took about 0.3 s: 53% in the sieve, and 36% in reading the log, a third of that in opening files.

[A patch](../../experiments/parallel-sieve/sieve.patch) reads and sieves four slices at once. We expected half the time. Four stories then took 1.2 to 1.6 s, and a cluster's first took 3.0 s against 2.2.
That is one run each, on busy cores, and shows no clear gain. So it was not kept. Idle cores were not tried.
