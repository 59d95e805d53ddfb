# K7: a gap that stayed unstored could be lost in a takeover (ruled out)

**Found in** the project's own record of the [earlier design](../order/last-wrong-answers.md). There a snapshot could leave a monitor before its gaps were stored, and the taker repeated only the last 10 s of gaps.

**Why it cannot happen now.** A takeover starts from a checkpoint and judges all that follows again, so it can lose only what a checkpoint has judged and the ledger lacks. Two things forbid that.

1. A checkpoint waits in `Partitions` until the write with all earlier findings is stored. Only then does it reach a disk, and backups copy from the disk.
2. `Keeper` restores no checkpoint whose `checkedThrough` is ahead of the ledger's. That covers a ledger that was set back.

`checkedThrough` is stored with those findings or after them. While they wait it stands still, and the leader's gap covers the time.

**The attempt.** `SingleFaultsTest.whatAMonitorJudgedAndNeverStoredIsJudgedAgain` holds a monitor's writes for 15 s of a burst while it goes on judging, and then kills it. No violation is missed or late.
