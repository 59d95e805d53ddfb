# Two stores were taken for one, and a snapshot alone ordered nothing (order-1, order-2)

Found by the tester of the fixes to verdicts. Each gave 20 false reports and 20 silent misses of 20.

## order-1: two stores with one persistence id

This was a regression from the marks that put a recovery after its write. An event-sourced actor and one with durable state used the same id, and the second's recovery was linked to the first's write.

**Cause.** A mark coded only the id and the number. A recovery that names no writer then borrowed one from any write in its JVM with that code.

**Fix.** The code also says whether it is of events or of durable state, and a recovery borrows a writer only from its own store. The plugin is left out of the code on purpose: two plugins can read one
database, and their link would be lost. Where two stores of one sort have the same id and number and no writer is known, the engine leaves the order unknown if it sees both writes.

**Test.** `JournalIT.eventsAndDurableStateShareNoStateThoughTheyShareAnId`. No test has two stores of one sort.

## order-2: an actor that only saves snapshots

**Cause.** There is no mark at sequence number 0, so such an actor that was recovered under another name had no past.

**Fix.** Recovering a snapshot of number 0 gives an unknown past. Marking each save would not have been exact: snapshots of one number differ only by a timestamp that the store sets later, so a
recovery would also have followed a save that it did not read.

**Test.** `JournalIT.onlyWhatASnapshotAloneCarriesHasAnUnknownPast`.

**Cost.** Violations after such a recovery are unchecked. **Left:** a snapshot with a higher number follows only that event, so state that was changed after it with no event has no order under another name.
