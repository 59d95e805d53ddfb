# Takeovers in a burst

## The problem

Ten monitors on machines of 8 cores took 14 million messages a second, and two lost power 18 s into that burst. They were taken out after 5.9 s. The lag then leapt to 24 s, and grew for over a minute, with nearly half of the cores idle.

| Cause | Evidence | Now |
|---|---|---|
| While checking was late, a backup pulled 24 MB of checkpoints a second, in the order of the partitions' numbers. So the last ones never had a turn | The lag of 24 s reaches back to the burst's first second. The order was read from the code | No limit but a link that is backed up, and the first partition changes with each turn |
| A monitor that was not heard got 5 s whenever the engines were saturated, since it might only be starved | Cores were idle, and heartbeats prompt | It gets 0.5 s more than usual, and 5 s only while heartbeats are slow |
| 20 slices were asked for ahead, which is two for each of ten monitors | Linking one took over 0.5 s, on monitors with eight threads | Four for each monitor. More would push out the decoded slices that questions need |
| One search had every slice of the dead monitors linked again, for its index | Linking was a third of the busy time | See below |

The limit on pulls dated from the skip, which made a checkpoint useless in an overload. With a queue, its age is the takeover's replay.
For the same reason a large checkpoint now waits, in a backlog, until its partition has come 2.5 s further, or for 10 s.

A probe by a new TCP connection would tell a dead machine from a starved process at once. It was not built, since it would save only the half second.

## Indexes after a takeover

A question about what follows a record goes to every later slice, and needs its index. The index of a dead monitor's slice is gone.

| Option | |
|---|---|
| Send each index to the backups | It costs every message in health |
| Keep the spare copies' keys on the heap | An estimated 100 MB at 700,000 messages a second, which the collector would copy |
| Answer from the archive | A spare copy has no directory, so the slice is decoded whole all the same |
| **Ask the local archive which slices have the question's keys, and link only those** | It costs nothing in health. A slow disk is waited for 1 s |

`LinkedOnceTest` has a search over 100 slices after a restart, which links under 10. An actor's steps have no keys in the archive, so a question about them still links all its slices.

**Under load it saves less than I expected.** At 15 violations a second, 130 to 170 of the dead monitors' 200 slices were linked again all the same. Nearly all were rightly named by the archive, for what an old event had caused: each report's chain needs one or two old slices.
It spreads that work out, where one search used to need all at once. To save it, a spare copy would need the directory by which only single pieces are indexed.

## Measured

The changes were not measured apart. Five monitors of 5 cores on a quiet machine took a burst of 6 million messages a second, and two were killed in it. In one run, not verified, there was no gap, and no report took over 4.5 s.
The partitions that were taken over had caught up 3 s later. There is no such run from before.
