# The tenfold burst and the disk

## The problem

On 0.8.0, `bench/burst 10` reported 39 to 85% of its violations in time. Late in the burst linking stood still with most cores idle, and linkers were blocked on pages that were not in the file cache.

## Where the time goes

All runs are on quiet virtual machines of 32 cores, whose five monitors share a disk. The first is seed 8801 at 974b63c61, which is dd37c300a with [switches](../../experiments/burst/switches.patch), none of them set.

| The disk, with five `dd` at once and 16 GB | MB a second |
|---|---|
| Writing past the cache, in 1 MB; 256 kB | 1,030; 1,354 |
| Writing through the cache, with a sync | 452 |
| Reading past the cache, while nothing writes | 3,878 |

In bursts it mostly took 350 to 900. These are the bytes of one run's 546 million messages, by the threads that wrote them:

| | GB | Bytes a message | In the burst, MB a second |
|---|---|---|---|
| The log's three copies | 15.3 | 28 | 420 |
| The archive: the owner's copy and two spare ones | 15.8 | 29 | 435, if none waits |
| Checkpoints, thrice | 11 to 21 | 20 to 38 | 300 to 570 |
| The ledger | About 5 | 9 | 50, at any load |

So the burst offers 1.2 GB a second or more, where we had guessed 1.6 from the steady load: large batches need fewer legends. **That is the disk's limit or above it,** and something has to wait.

| Seconds of the burst | Linked, millions a second | Judging's lag | `told` | Computing: linking; judging; collector | Sending | Storing | Idle |
|---|---|---|---|---|---|---|---|
| 0 to 15 | 12.9 | 2.4 s | 4.7 s | 25; 21; 6% | 9% | 6% | 21% |
| 15 to 30 | 15.1 | 2.2 s | 5.4 s | 25; 23; 5% | 10% | 6% | 25% |
| The 20 s after it | 3.2 | 23.6 s | 8.9 s | 9; 9; 4% | 6% | 5% | 62% |

The limit for the processor is [370 ns a message](roofline.md), or 5.6 of the 32 cores. The burst takes about 24, so 4.3 times that.
Threads were blocked for 105 s on the log's writes, 115 s in the archive, and **134 s in linkers and `slices` threads, on reads**. No monitor was last for long: they all wait for each other's answers.

## The cause

The log kept 512 MB in memory, which is 6 s of the burst. A question about an older slice read its pieces from the disk, behind a queue of writes, on the thread that also sends the cells.
That is why `told` fell behind first: keys waited for answers. Once linking was 6 s late too, it read everything back, and the reads slowed the writes.

The column `L` rose with the overdue gap. By the code it counts every partition whose stored gaps have yet to say what was checked, so it shows no second pass.

## What each change gave

Each row is one run with seed 8801 on one machine, not verified. `told` is the worst age of `checkedThrough`, and 8.5 s opens a gap.

| | `told` | Judging's lag | Reads that blocked checking |
|---|---|---|---|
| As it was | 8.9 s | 23.6 s | 134 s |
| Indexes off the heap in plain memory, and not in a mapped file | 8.9 s | 12.2 s | 279 s |
| **The same, and 2.5 GB for the log's memory** | **4.5 s** | 2.2 s | Not among the first five waits |
| The same, and the burst is not archived. It is only a bound | 3.7 s | 1.9 s | The same |

The log now takes up to a quarter of the heap's size where the machine has room, and holds 30 s, or all that it has memory for. Two further machines then showed two more causes.

| Seen | Cause | Now |
|---|---|---|
| On a new machine, 15 to 21% of the cores in the kernel, the sockets' share up by a third, and `told` at 8.9 s | The thread that reads from the peers was the first to touch the log's new memory | It is [taken ahead](memory-ahead-of-a-burst.md), like the heap. The next first run on a new machine had 7.5 s |
| 10 s after a burst that had gone well, syncs of 0.9 s, the ledger 5.6 s behind, and partitions moved | Spare copies stopped waiting at an age of 40 s or at 260 MB of keys, and five archives then wrote all at once. Any question to the archive did the same | They wait for up to 80 s and 420 MB, and only a question about spare copies ends that. So they are written only while `checkedThrough` is under 2 s old |

The second was not measured by itself. With all together, [three runs of three](../../docs/performance.md#the-burst) had every report in time, and no linker or `slices` thread among the longest waits. The host withheld 287 core-seconds in 0.8.0's first run, which was its best, and under 14 in the others.

**The second is only partly cured.** In all three runs the ledger was 3 to 4 s behind about 10 s after the burst, with syncs of up to 1.3 s. In two, partitions then moved and gaps opened, and the longest answer took 8.8 s. We did not trace whose writes those were.

## Wrong guesses

| We thought | What happened |
|---|---|
| The linkers' waits were for the mapped file of indexes, which fills just then | No wait was for a mapped page, and without the file the run was as bad |
| A tenth of the size would show it | At a tenth, with two killed too, `told` stayed under 6.6 s. A slice is linked in a tenth of the time there, and the disk is idle |
| Fewer bytes were needed | It is enough that nothing which is urgent reads |

## Not built

| Option | Why not |
|---|---|
| Questions that put themselves aside while another thread reads their pieces | With 30 s in memory, no read was among the longest waits. A monitor with a small heap on a full disk would still gain |
| The owner's copy waits too | A restart of its holders would lose the slice. It is a third of the archive's bytes |
| Parity in place of the log's spare copies | It saves a fifth of 28 bytes, and a takeover would have to rebuild each slice |
| Fewer checkpoints in a burst | Their age is a takeover's replay |

## Two killed on one machine

**This is still missed.** Three survivors never catch up during the burst. [A patch](../../experiments/burst/takeover-figures.patch) gave these figures for one of them, in one run with a quiet host.

| Seconds after the kill | Its own partitions' lag | Those taken over | Slices linked: new; again | Answers a second | Each waited | `slices` spends on answers |
|---|---|---|---|---|---|---|
| Before | 1.8 s | | 6; 0 | 1,660 | 0.5 ms | 19% |
| 3 | 3.5 s | 9.5 s | 8; 4 | 2,120 | 10 ms | 19% |
| 9 | 7.3 s | 13.4 s | 7; 4 | 1,600 | 380 ms | 79% |
| 21 | 13.1 s | 21.8 s | 5; 6 | 1,820 | 380 ms | 86% |

What stands in the way:

- **A takeover begins 9.5 s behind.** Checking lags 2 s, a checkpoint is up to 4 s older, and the election and restoring take 3 s.
- **There is nothing to catch up with.** Five monitors leave 10 to 25% of the cores idle.
- **A late question costs four times as much.** The heap holds about 2.5 s of decoded slices. Beyond that an answer decodes whole pieces of 5,400 records, and takes 0.5 ms of the `slices` thread's time in place of 0.12. Answers queue, and slices are then held back for all partitions.
  Reading single records from a piece would end that, and needs another format of batches.

| Tried | Result |
|---|---|
| [Sifting](takeovers-in-a-burst.md#indexes-after-a-takeover) reads the keys of waiting spare copies on the heap. It had them all written first | Its longest wait fell from 1 s, which is its limit, to 0.1 s in one run and 0.6 s in another. The first figure is from ten machines. It is kept |
| [Keep only the cells that the partitions behind still need](../../experiments/burst/cells-for-those-behind.patch), the earliest first | No gain: 24.8 s behind after 23 s, against 22.9. As many slices were linked again |

[Ten machines](the-burst-on-ten-machines.md) have the spare cores.
