# The story of a key

**Need.** "What happened to shipment 526?" had an answer only if it broke a rule. The monitors hold every record for minutes or days, so the answer was there.

| Choice | Instead of | Why |
|---|---|---|
| Read every piece of the time asked for | An index of values | An index costs every message something, and stories are rare. Nothing on the path of a message changed |
| Sieve each piece by its column of values (`BatchReader.holds`) | Decoding it | 30 ms against 260 ms of a core for 3.35 million records in 7,640 pieces |
| Read the log 128 KB at a time | A read for each piece | 9 ms against 58 ms for the same pieces, from the file cache. Opening a file for each cost twice the sieve |
| Find links with the `Graph` and `Chain` of reports | A second linker | A link is then real for the same reasons as a report's |
| Each monitor first reads the slices that it owns, and then any copy of what is still lacking | All copies at once | A third of the work, and two monitors may be dead |
| Pause while checking is 1.5 s behind | A low priority for the thread | That thread takes the log's lock, and would hold up checking when it was not scheduled |
| A job that the client asks about again | One long request | It gives progress, fits the API's time limits, and ends when nobody asks |
| Infer `held` from no report, no gap and a window that was checked | Storing verdicts | There are hundreds of thousands a second |

**Cost.** A story takes time in proportion to the rate and the time asked for, and gets none while checking is late. A sequence's verdict is only `not-violated`,
because nothing says whether the rest of the sequence happened.

## What went wrong

- Kafka's bookkeeping records showed as events. `StoriesTest` caught it, and `RecordType.isShown` hides them.
- Seed 119 said `held` of a trigger that was reported just after. A gap can say that it was checked late before the late report is stored. A story now asks the key's owner too.
- The first story on an idle cluster took 7 s, probably waiting for `checkedThrough`. A trigger that was decided while nodes ran no longer waits.
- With 400 nodes on TLS, the simulator and five monitors on 8 cores fell behind at the handshakes. A story then took 100 s, until after the load had ended.
- A story ended at `checkedThrough`, which trails a fresh report. Of 33 stories asked for as their reports came, 19 lacked the trigger and one was empty.
  It now reaches the latest report too, and none of 33 did. `TraceIT`'s check of this failed in one of two runs without the fix.
- Verdicts waited for the ledger only after the search. They now ask the keys' owners as matches are found. The gain under load is not measured.

## Times

By `bench/trace`, for the last two minutes. All are from before the last two fixes.

| Messages a second | Log read | A key, ms | An actor, ms | A busy actor's page, ms | Checking |
|---|---|---|---|---|---|
| 1.5 million, 32 quiet cores | By piece | 1664, 2929, 1737, 1958, 1488, 1923 | 2673, 2309, 2127, 1871, 2187, 2100 | 208 to 479 | Lag up to 625 ms, no gap |
| 300,000, 8 cores of a busy machine | 128 KB | 2943, 1488, 1321, 1319, 1287, 1137 | 1572, 1310, 1514, 2496, 1331, 2124 | 247 to 1181 | Lag up to 634 ms. The simulator fell 2.1 s behind, and there were 158 gaps, whose cause was not found |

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
