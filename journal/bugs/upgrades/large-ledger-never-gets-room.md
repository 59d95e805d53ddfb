# An upgrade on full disks never served if the ledger was slow to read

**Found by** a tester of the operator's tools, on 0.8.0. It had been seen once on starved cores, under cellar-6.

**How it showed.** With a database that took 12 s to read, there was no leader after 200 s, and the archives kept their size.

**Cause.** Two fixed times met work that grows. A copy waited 10 s for room, and then ended the Raft instance, after which the whole database was checked again. The archive gives way once room has lacked for 30 s, and began that count anew after any 10 s without a claim, or without a look at it.

**Fix.** An upgrade [needs no such room](../../decisions/patching-a-database.md). Where room does lack, the copy is put off, and its claim and its instance both stand. Only a pause in the claim that the archive has seen starts its count anew.

**The same elsewhere.** While a monitor checked its finished copy, the leader held its seat for 15 s, and kept its log for three times as long as the copying had taken. The monitor now asks for both each second until it is done.

**Tests.** `DiskTest.aClaimOfRoomStandsForAsLongAsTheRoomLacks`, `DiskArchiveTest.aWantLastsThoughTheArchiveSeldomGetsToLook`, and `lab/finds/run large-ledger-never-gets-room`. **Cost.** None.
