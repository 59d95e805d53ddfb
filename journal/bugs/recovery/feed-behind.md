# A reader with no lineage skips a new cluster's reports (feed-behind)

**Found by** reading the manual's limits.

**How it showed.** A cluster lost all disks, and the new one started with a clock that was an hour slow. After a restart with the right time, a reader who held a position of the old cluster never got the new one's first report.

**Cause.** The new feed began an hour before that position, and the outage moved it to the present. The position then lay inside the feed, which was taken as proof that it came from there.

**Fix.** The ledger notes the positions that an outage or a recovery leaps over, in `SkippedPositions`. A reader who gives one of them, and no lineage, starts from the beginning. Only entries of format 9 note them.
To look only for an item at the position would often start readers again: items move and are deleted.

**Cost.** Up to 16 ranges in the ledger's head. A reader with no lineage whose position was lost in a recovery reads all again.

**A wrong first form (thaw-1).** It joined the oldest ranges, on the guess that reading again is always safe. But real items lay between them, so a reader whose page ended there started again for ever. The oldest range is now forgotten.

**After 16 more outages (feed-behind-late)** such a reader still skipped those reports. Before the oldest range that is kept, a position now counts as the feed's own only if an item has it. Each page ends at an item, so no reader starts again for ever.
The price is that a reader with no lineage reads all again if it was away for 16 outages, and its last item has moved or gone. To keep all ranges would have needed a new format of the ledger, and a list with no bound.

**Tests.** `FeedTest.norDoesOneThatAnOutageHasPassedOverWhileAnOwnOneAlwaysHolds`, seen failing, and `lab/finds/run feed-behind`.
