# jolt-4: a leader whose disk hung just after a deletion kept the lead

**Found by** a recorded run under faults, by chance. No report, gap or read was served for as long as that one disk hung.

**Cause.** `Supervisor.serve` flushed the database after a deletion, and the same thread looked whether to resign. RocksDB's flush
blocks on a frozen disk even when it is told not to wait.

**The kind.** That thread also writes and deletes the spare file, syncs the store when it first votes, deletes old logs and abandoned copies, reads for retention,
and waits for peers and for a trial of a new certificate. `Ledger.resign`, by which a monitor that is out of touch gives up the lead, queued behind all of those.

| Option | Outcome |
|---|---|
| Move the flush to another thread | It mends one call of seven, and the next one that is added brings the bug back. Not built |
| Resign from the outbox's thread | That appends to Ratis's log, which waits when the disk's queue is full. Not built |
| A thread that only gives up the lead | Chosen: `LeadWatch`. It costs 2.5 wakings a second |

In the find, all 8 hangs handed the lead on after 1.4 to 2.1 s. With 0.7.0, the third hang kept the leader for all 25 s.
The find freezes the disk as soon as the report is gone, and gives up if it never is. It first waited a fixed moment, and so passed when the deletion had been refused.

**A test that did not work.** Ratis's injection point for its log worker fires only when the worker starts, so it cannot hang a running leader's disk.
`ResignationTest` hangs the supervisor and asks for a resignation instead. Only `lab/finds/run jolt-4` hangs both.

## neap-2: an old checkedThrough with no problem

It was seen once, just after a monitor's disk had hung. By the code, the ledger is ready as soon as its writes come back, while the view that a status shows may still be old.
`Staleness` now names any `checkedThrough` of over 10 s ago. It is a problem if this monitor's view is old, so that a client asks another, and otherwise a warning.
To call the second a problem too would stop the witness, whose work may be what ends the lateness. The run itself was not repeated; `StalenessTest` has both cases.
