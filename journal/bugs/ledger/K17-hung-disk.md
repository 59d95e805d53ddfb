# K17: a hung disk held the other monitors up

**Found by** the audit, as slow disks. The examination that recorded requests wrote the script, in which the leader's disk hangs.

**How it showed.** Checking fell over 8 s behind, and the leader flagged every rule.

| Cause | Fix |
|---|---|
| Ratis commits nothing that the leader has not synced. The leader stepped down after 2.5 s, and an election took 1.4 s more. All monitors had then been unready, so the new leader waited 2 s for them to regroup | A leader whose followers are ahead of its own disk for 1.2 s hands the lead to one of them (`Stall`) |
| The hung monitor is still heard, and offers its newest checkpoints. A takeover asked it for those again and again, **for as long as the disk hung** | It takes a backup's chain, if that is under 20 s older |
| A takeover waited 1.5 s for a last checkpoint that the old owner could not write | It does not wait for a monitor that cannot store its findings |

We mended the takeover first, and the script still failed. The logs then showed that 6.4 s had passed before the share was moved.

**Tests.** `HungDiskTest`, which fails without the takeover's fixes, and `StallTest`. In `lab/finds/run K17`, `checkedThrough` is now 3 s old at most, and there is no gap.

**Cost.** A leader whose disk alone stalls for over a second loses the lead.
