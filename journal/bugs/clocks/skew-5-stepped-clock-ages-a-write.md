# A stepped wall clock makes a recent write look old (skew-5)

**Found by** a search for readings of the wall clock, and the case of K5 with a stepped one.

**How it showed.** A JVM with no agent persisted 20 payments. Its successor, whose wall clock was 10 minutes ahead, recovered them and released the goods, under `within 5m`.
There were 20 false reports and 20 silent misses, in 2 of 2 runs. With a right clock all were under a gap.

**Cause.** `Element.ageOf` takes the store's timestamp from the reader's wall clock, and `JournalAge.writtenBy` believes that to within a minute. The agent knows cluster time, and never compares the two.
By the code, `CrossingRecord.wasWrittenBefore` has the same mistake for queries and Kafka, and a writer's slow clock has the same effect.

**Fix.** `JournalAge.of` compares the wall clock with cluster time, for journals, queries and Kafka alike. If they are over 5 s apart, the writer may have agreed with either. The age is then the smaller one,
and its sign says that the event may be any older. To take cluster time alone would be wrong whenever that is adrift, and no age at all would doubt events that are years old.

**Tests.** `JournalAgeTest`, and `lab/finds/run skew-5`.

**Cost.** One more reading of the clock for each dated read, which was not measured. While the clocks differ, the archives are asked as for an event with no timestamp.

**What remains.** Nothing shows that a writer with no agent had a clock that was over a minute slow.
Take a payment that was written an hour ago by a right clock, and one that was written just now by a clock that is an hour slow. The journal has the same bytes, and the monitors get the same records.
Only the first breaks `within 5m`. To doubt both would leave a gap at each recovery of an event from before the agent was attached, for years.
`lab/finds/run skew-5-writer` shows it, and is expected to fail.
