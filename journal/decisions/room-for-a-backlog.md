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

## A nearly full disk

The log borrowed only while three times the reserve was free. An archive that has filled its disk leaves twice the reserve, so exactly there the log never got the archive's room.
It now borrows down to one and a half times the reserve, which leaves the checkpoints theirs. The archive gives way above that. It used to give only a quarter in the first 30 s, and now gives the backlog's size more at once.

## A monitor with room that is no holder

| Option | Against it |
|---|---|
| A full log refuses new batches while others have room, so that intakes go on to those | Each refusal delays a confirmation by 0.6 s. The full log must still take the slices that it links, which then lie behind newer ones, so it grows without a bound |
| Choose new slices' holders by their room | Logs drop their oldest time, which was placed before anybody was short |
| Ask every monitor for a slice that its holders have dropped | With equal logs, one that never had the slice would seal it as lost, slice by slice, where a skip is quicker and says why |
| **A monitor with more room fetches the slices whose holders are all half full, and says which it has** | It costs the network one or two more copies of those slices, in an overload |

Heartbeats say how much of its possible room each log's backlog takes. A rescuer needs ten points less than each holder, so logs that fill alike fetch nothing.

The first version fetched only slices that were 3 s old. The simulation's shortest logs hold 2.5 s, so it got nothing. It now goes by what the nodes have sent.

In the simulation, with a backlog of 22 s and logs for 2.5 to 10 s: three or four such logs of five skipped nothing in 20 runs of four seeds. Five do skip.

## What is left

- A backlog for which no monitor has room is dropped, under a gap. That cannot be otherwise.
- A piece that comes over 5 s late, after its slice was rescued, is not fetched again.
- With four short logs that also had indexes for only 5 s, two seeds of four left a violation under a gap, which said that its events were no longer kept (rescue-leaves-a-chain, in `ShortLogTest`). That was not traced. They may have gone before the rescue began.
- Each partition keeps 16 s around it in the index. If they are spread over more than twice what it holds, the slowest one's time is still dropped.
