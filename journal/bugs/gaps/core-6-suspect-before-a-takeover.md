# core-6: a suspect that was shown just before a takeover was never cleared

**Found by** reading the [first fix](core-5-what-late-checking-says.md) for core-6, of the examination of the core.

**How it showed.** A node is silent, and a correct flow becomes a suspect. Its partition's owner dies before its next checkpoint, and the node returns.
The new owner has all the records, finds that the trigger held, and does not know that there is a suspect to clear.

**Fix.** While it restores the partition, the new owner reads the last 30 s of suspects from the ledger, and notes their triggers as shown. It reads only if a node is silent or has lately changed its status.

**Designs that lost, on paper.** Clearing every trigger that a replay holds would write 150,000 ids for one takeover at the full rate. A checkpoint at each suspect only narrows the window,
since the backups copy it later.

**Cost.** Such a takeover waits up to 0.5 s for the reading, beside its wait for the checkpoint.

**Test.** `SingleFaultsTest.aSuspectThatWasShownJustBeforeItsOwnerDiedIsCleared`, seen failing.

## core-6b: the reading had limits

**Found by** reading that fix. One run with 15,000 suspects and two monitors killed had left none, so no script shows it.

| A correct flow's suspect stayed if | Fix |
|---|---|
| It was not among the newest 8,000 | All are read, a page to a task, since that thread also compiles rules |
| There were more than the 16,384 that a partition remembers, as each was given all partitions' | The partitions share one set, apart from their own suspects |
| The reading took over 0.5 s, and the replay had passed the trigger | Until the reading is done, the replay notes the ids of the triggers that hold. Those with a suspect are then cleared |
| The ledger could not be read just then | It is read again |

**Cost.** While a slow reading lasts, the replay works out an id for each trigger that holds, and keeps it.

**Tests.** `SuspectsAtTakeoverTest`, `StoredSuspectsTest` and the second case of the test above, each seen failing with its part of the fix taken out.

## core-6-twice: the next owner died before it had read them

Its checkpoint was past the triggers that had held, and lacked their ids. It now has them, and the owner after it clears those that the ledger has as suspects.
They are not in a snapshot for late checking, which would bring them back after the reading. The case of `SuspectsAtTakeoverTest` had been expected to fail.

Deriving the clearing from [coverage](../../decisions/coverage-is-the-fact.md) would have done away with the reading. But "no report, and none left" is also true of a violation whose report a full disk has refused.

## core-6-old: suspects beyond the reading, and beyond memory

**Found by** reading the above. Two bounds were left, and each kept correct flows as suspects for good.

| A suspect stayed if | Fix |
|---|---|
| It was over 30 s old at a takeover, and the checkpoint had had no room for it or came before a late pass showed it | The partition knows from when late checking may judge again. If that is before the reading began, it has the ledger read once more from there |
| Its partition had shown 16,384 others since, as on a hot key. That takes no takeover | The partition notes the latest trigger whose code it has forgotten, and clears every trigger up to that one which holds |

Writing all suspects into each checkpoint lost on paper: the ledger's are those of all partitions, so a million would take 8 MB in each of 60.

**Cost.** A takeover during a silence of over 20 s reads that silence's suspects once more, in the background. A partition that overflows writes an id for each trigger that its late pass finds held. Neither was measured. No format changed.

**Tests.** Two cases of `SuspectsAtTakeoverTest`.
