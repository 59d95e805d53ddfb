# The matcher against hand-written Flink

The target was twice the speed of a hand-written Flink function with no shuffle. It is missed by a factor of over five. The
last figures and their method are among [the earlier measurements](earlier-measurements.md#the-matcher-and-flink).

All figures here are rule-relevant events a core-second from `bench/run matcher`, on a machine that other work kept
overloaded. Flink ran at 1.9 to 2.6 million there, about twice the 1.18 million from which the target was set.

| Step | Events a core-second | Runs |
|---|---|---|
| First measurement | 512,000 | 1, under the profiler |
| Touch a batch of keys before working on them, keep free lists on the heap, one block for a rule's clauses | 615,000 | 1, under the profiler |
| The step log in slabs | 632,000; 656,000 | 1 under the profiler; 1 without |
| The same with huge pages requested for state memory (not kept) | 640,000 | 1 |
| Touch the records of due keys together, and later changes | 656,000 to 695,000 | 3 |

The first profile showed cache misses and not logic. Looking up due keys took 21% and filing events 26%, while all of judging
took 14%. Touching keys in batches was meant to let those misses overlap. Its step gained a fifth, and the touching loop
itself then took 19%. Huge pages were tried on the guess that address translation was the cost, and gained nothing.

Flink looks a key up once for each event. The engine files an event when it arrives and judges it when the watermark has passed,
and it may come back for a deadline and to drop an ack that has aged out. With a million keys open, the key has left the cache
between most of these visits. What is left to try: judge a trigger as it arrives when its partner is already there, and drop
timers that a verdict has made pointless without looking up their key.

The same work took ten million open matches from 117 bytes each to 94. The difference was all on the heap, where indexes
had kept their largest size after their records expired.

That 94 left out 12 bytes of state that was reserved and not yet used, and the heap later crept from 54 to 63. Counted in full, the
target of 100 was missed. State now grows by an eighth and not by doubling, which gave 104. A heap dump then showed the timers' cache of
recent lists holding on to lists that had gone off. Freeing them gave 92.

## After the monitor was divided

The figures above are from before slices and keys had separate owners. Afterwards we ran both programs in turn on the same two cores, three times each.
Causeline gave 786,000 to 830,000 and Flink 1,987,000 to 2,282,000, which is 0.36 to 0.40 times. The target is still missed by a factor of five.

| Part of the process's CPU, one profile | Share |
|---|---|
| Keys: judging 20%, rows 16%, and the rest | 43% |
| Slices: decoding, linking and making cells | 23% |
| The JIT compiler, in a run of under 30 s | 23% |
| The generator | 7% |

Twice Flink's speed leaves about 230 ns an event. Slices alone take more than that, and Flink's function has no such work, since it trusts timestamps.
So no change to the matcher proper could meet the target.

We tried a key table with its fields side by side and read ahead, a faster hash of definitions, and touching the rows that witnesses are about to reach.
Together they gave 871,000 to 888,000 against 849,000 to 894,000 without, in three runs each. That is within the noise, so they were not kept.
