# A backlog takes all the room that there is before it is dropped

## The problem

[A full log drops its oldest time](a-full-log-drops.md), though the agents have been told that it is stored (L6). It did so at either of two limits, each with room to spare beside it:

- At `--log-size`, while the archive's room held only checked slices, or nothing.
- When the index of its pieces had filled its share of the heap, however empty the disk was. A gigabyte indexes 3.5 minutes of 400 nodes, or twice that of unchecked time.

## Options

| Option | Against it |
|---|---|
| Refuse new batches, as 0.7.0 did | Each spool overflows at a time of its own, which puts every key in doubt |
| Lend only the archive's unused room | An archive that has run for a day has none |
| Move a backlog into the archive | That holds linked slices, and linking is the work for which there is no time |
| Keep fewer copies of a backlog | One death would then lose it. A segment also mixes own and spare copies |
| **Let unchecked pieces take three quarters of `--archive-size`** | The archive drops its oldest slices early. The backlog would push them out once it is checked, unless the overload lasts |
| A larger share of the heap for the index | Checking needs the heap most in an overload |
| **Take the newest pieces out of the index, and read them again when checking nears** | Each is read from disk once more. A story of that time finds its records missing |

A shelved slice counts as loading, as after a restart, so its owner waits and a peer that fetches it is told to ask again. Pieces that span slices stay in the index, since they vouch for other slices.
Time that no partition has reached is shelved first, since the partitions that keep up may search the rest.
But [the time between quick and slow partitions follows](../bugs/gaps/full-index-beside-a-quick-partition.md), where the oldest would otherwise be dropped.

## A holder that calls a piece too old

It does count as one of the three copies. That loses nothing by itself. A piece is too old only where the log has dropped its whole slice, so it ends up with the same holders as that slice's other pieces,
as if it had come a moment before the drop. A fourth monitor could keep the one piece, but could link nothing from it. So this was left, and the drop was mended.

## What went wrong

The first version indexed again all that any partition had reached. After a takeover the other partitions ran ahead, filled the index, and pushed out what the slow ones had yet to check. They now wait for room.
That wait can outlast the 5 s for which a fetch is tried, so a holder says when it has the pieces shelved.

With an index for under about 20 s, the read-ahead and a takeover's replay alone fill it. The simulation then still had gaps at 17 s, and none at 33 s.

## Measured

| Run | Before | After |
|---|---|---|
| `full-log.py`'s burst on logs of 32 MB, with room in the archives, one run each | Time was skipped, and 291 of 332 violations had reports | The logs grew to 67 MB, nothing was skipped, and 357 of 357 had reports |
| Simulated backlog of 61 s, with indexes for 33 s, and two monitors killed in it | Time was skipped | Every violation has its report and its whole chain |

## What is left

- A backlog beyond both sizes is still dropped, under a gap. So is one beyond `--log-size` on a disk that is nearly full.
- A log that is full drops its copy though another monitor, which is none of that slice's holders, has room. Such a slice is lost only if all three holders are full.
- Each partition keeps 16 s around it in the index. If they are spread over more than twice what it holds, the slowest one's time is still dropped.
