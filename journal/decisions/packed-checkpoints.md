# Packed checkpoints

## The problem

A checkpoint read each row twice, once for its legend and once to write it, as whole words. The key loop made them one at a time, while every other judging thread waited.

## Packing

`WordPacker` codes each word against 192 recent ones. The rows are written first, to pages of their own, and the legend is put before them. So one pass is enough, and rows that were only restored name their types too.

One run of the reference load at 500,000 a second, with all 60 partitions saved every 3 s:

| Checkpoint | Rows as words | Packed | With keys, homes and ended histories | Time |
|---|---|---|---|---|
| Changes | 17 to 20 MB | 8.4 to 9.2 MB | 11.6 to 13.0 MB | 48 to 79 ms |
| Whole, at 24 and 48 s | 60 and 78 MB | 29 and 37 MB | 43 and 56 MB | 148 and 580 ms |

At the full rate the `checkpoints` threads fell from 115 to 56 ns a message, in three alternating runs whose builds also differed in other things. Keys and actors are hashes, which do not pack.
Late checking had judged the room for a copy by its length, and now allows for the packing.

## Who makes them

| Option | Outcome |
|---|---|
| Each partition's job, in the turn when it is due | Not built. A checkpoint takes about as long as four jobs, and a turn waits for its slowest job. With partitions due in different turns, the other threads would still wait |
| **As many as there are threads, side by side, after a turn** | Chosen. When one large partition is due it takes others along, so groups form by themselves. None waits over 3 s, and the state is saved at the same point as before |

Its gain was not measured by itself.

## The census

The oldest open match of each rule was found by reading every row, for 60,000 rows a second at any load. A whole checkpoint reads them anyway, and now notes it. The census's own look is four times as rare, for partitions that change too little to get a whole one.

## A real takeover

Five monitors took 100,000 messages a second from 40 nodes, on 4 cores. Two were killed and started again, and then a third was killed. All 299 violations were reported in time, with no gap. The longest delay was 4.6 s.

## Groups of one size

A group takes in partitions that are nearly due. With 12 partitions and 8 threads, the second group so took four of the first again: 32 checkpoints in 6 s, where 24 are needed.
Groups are now of one size, which gives 24. The gain in whole monitors was not measured.
