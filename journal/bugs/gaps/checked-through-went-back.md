# A monitor's `checkedThrough` went back

**Found by** the audit's `recovered`, on starved cores. Two answers of one monitor, 0.6 s apart, fell by 0.5 s.

**Cause.** While the ledger stalls, a monitor [derives the overdue gap by itself](../../decisions/the-overdue-gap.md), and tells a time that is 8.9 s old. Once it was out of touch it derived nothing, and told the ledger's older time.
That erred on the safe side, but the time is promised to rise only.

**Fix.** It goes on showing that time, and the parts that it rests on, until the ledger has come as far.

**Test.** Every run of the simulation now demands this of each process. `OverloadTest.aGapThatWasShownStaysOnRecordThoughTheStallTurnsIntoAnOutage` failed on it.
