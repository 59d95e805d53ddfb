# What feeds on itself in a burst

## The problem

On 32 cores the monitors carried a tenfold burst for 15 to 20 s, with a fifth of the machine idle. Then they collapsed, with still more of it idle, and 75 to 81% of the triggers lay under gaps.
Late checking then took minutes.

The share itself says little. A shipment lives 15 s, so one skip of 7.5 s touches most of a burst of 30 s: two skips gave 80% in a small run.
Monitors that are merely a tenth short for 30 s leave no gap, as `OverloadTest` shows. So something had to stop them.

## How it was looked for

`bench/timeline` was written for this. The small runs play 3.8 million messages a second, a quarter of the burst, to five monitors with a quarter of the heap on four cores.
The machine's speed varied twofold between them, so only shares within one profile compare. **No change was measured by itself at the full size.**

One monitor with seven cores and the whole heap took that tape with a lag of 0.5 s. That is more than its share of the real burst, so no single monitor's budget is the limit.

## What was found

| Loop | Evidence | Now |
|---|---|---|
| A reply with witnesses that took 0.5 s was given up. Its slice's orders became searches, which delay the next replies | 258 such waits in a run with about 220 large slices. Step windows' searches took twice as long as taking slices, against 4% in health | It is asked again, six times if many witnesses are open. Four were given up, and those searches fell to 0.4 times |
| Pieces that were decoded for a question were the first to be dropped. A search in a burst reaches nearly all of a slice's pieces | In late checking, decoding for answers took five times as long as linking | The pieces that were read last may take half of the room. Decoding then took 1.2 times as long as linking, and with the row above 0.4 times |
| Late passes ran in waves, and each monitor at its own pace, so slices were linked again for each | Linking went on for 30 s after the first monitor had passed the burst, and then a second wave began | All partitions go at once, and the monitors keep in step |
| The archive and checkpoints filled the disk that the ledger needs | At the full size a sync took 0.9 s, and the ledger was 2.8 s behind | Both wait while checking is late. In the next run no sync took 0.1 s, and the ledger was at most 1 s behind |
| A backup whose link was full was not told of a slice, and later fetched and decoded all of it | 5% of all time in late checking | It is told later |

These were found by reading, and `BurstTest` has the first two.

| Loop | Now |
|---|---|
| An answer that took over 1 s was thrown away, and the question went to the back of the same queue | It keeps its ticket, and is not repeated while earlier ones are being answered |
| One thread answered all questions, and served no cells meanwhile | Up to six do, in turns of 20 ms |
| With the ledger 2.5 s behind, a key owner dropped all cells and answers that came | They wait |
| At a skip, and when a clause gave way, one thread copied all partitions. It later restored them all in one turn | They are copied side by side, and restored one a turn |
| A clause gave way at 0.6 of a thread, however many were judging | Its share grows with the rest of the judging |

## Wrong guesses

| We thought | It was |
|---|---|
| Gaps that name millions of keys held up the ledger | Their number was already limited |
| Questions jumped to 25,000 a second, so the slices' thread was the bottleneck | Most likely a monitor that was missing from `status`, and whose count then came back. In health that thread is a third busy |
| The lowered compiler made the JVM's stops long | In a flood, waiting for threads took 2.4 s in all, against 1.2 s. Half as many more reports were stored |

## Still open

Three runs at the full size on new virtual machines, made while these changes came in, all collapsed.
In each, one monitor was missing from `status` for about 5 s, 10 to 20 s into the burst. Batches came 3 to 7 s late, and the kernel and the host took about 22% of the cores.
In the last run no JVM was stopped for 0.5 s then. We suspect memory that is touched for the first time, or that the kernel must first free. That is not shown, though [the next run](roofline.md#later-bursts), with the whole heap touched ahead, passed.
