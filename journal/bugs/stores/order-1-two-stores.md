# Two stores were taken for one (order-1)

Found by the examination of the fixes to verdicts. It gave 20 false reports and 20 silent misses of 20.

This was a regression from the marks that put a recovery after its write. An event-sourced actor and one with durable state used the same id, and the second's recovery was linked to the first's write.

**Cause.** A mark coded only the id and the number. A recovery that names no writer then borrowed one from any write in its JVM with that code.

**Fix.** The code also says whether it is of events or of durable state, and a recovery borrows a writer only from its own store. The plugin is left out of the code on purpose: two plugins can read one
database, and their link would be lost.

**Test.** `JournalIT.eventsAndDurableStateShareNoStateThoughTheyShareAnId`. [order-2](order-2-snapshots-and-stores.md) has two stores of one sort.
