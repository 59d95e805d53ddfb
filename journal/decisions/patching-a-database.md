# Taking another's database without a second copy

**The problem.** After a change of format or a forced recovery, all monitors but one take the proposer's database. Each kept its own meanwhile, so it needed the database's size free. An archive leaves about 325 MB, whatever that size. So all archives dropped their oldest slices at the same time, and with them every copy of some (upgrade-drops-every-copy). Three earlier fixes had tuned when they drop.

| Option | Result |
|---|---|
| Make room in turns, and fetch the slices again between turns | A monitor with no ledger has not opened its archive, so it can neither give nor take slices. A majority must drop before the cluster serves. With two copies of a slice that still loses some, and a 50 GB database would cost 50 GB of each archive |
| Replay only the log's tail, as after a plain restart | The proposer has applied some of those entries under the earlier release. Nothing proves that the new one does the same with them, and a forced recovery may not share the history at all |
| Delete the own database first | For a time the reports would be on one disk |
| **Patch hard links to the own files with the rows that differ** | Chosen. It needs room only for the difference, and is right whatever made the two differ |

The other monitor cuts its rows into stretches of 128 KB, and sends their SHA-256 digests, 32 to a call. A stretch that differs is fetched whole, and only its differing rows are written. No call does work that grows with the database. Compactions are off in the copy, since each would keep the old files and the new.

Files are still copied when the disk can spare that without the archive's giving way. A patch has both monitors unpack and hash every row, which is processor time that a leader should not spend needlessly.

**Measured,** with three monitors on four crowded cores, one run each:

| | 0.8.0 | Now |
|---|---|---|
| 356 MB databases, archives of 111 MB | Two archives emptied | All kept; it served after 25 s |
| 365 MB, read at 30 MB a second | No leader after 200 s | It served after about 75 s, and all archives were kept |
| From 0.8.0 under a light load, 1.3 GB databases (`upgrade-keeps-everything`) | Not run | It served after 81 s. Reports, gaps, a mute, stories and a spool survived, and 1,037 of 1,037 violations were reported |

**Where room still lacks.** A monitor that gains a vote, has lost its database or lacks much new data takes room from its archive.

- A damaged store goes first, once a whole one is on offer.
- An open archive then takes no copies, so the others fetch what only such archives hold. It drops once a count finds nothing left to fetch. That gives turns with no lock: whichever counts later sees that the other is about to drop. It waits 2 minutes at most, since no count ends while the cluster is down.
- The archive of a monitor that has no ledger is closed. At first it dropped with no such count, which [lost both of two copies](../bugs/recovery/closed-archives-drop-both-copies.md).

Volumes are dropped whole, and had up to 256 MB however small the archive was. New ones have a sixteenth of what it holds, and 8 MB at least.
