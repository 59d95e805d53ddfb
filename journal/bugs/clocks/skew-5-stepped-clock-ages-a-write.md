# A stepped wall clock makes a recent write look old (skew-5)

**Found by** a search for readings of the wall clock, and the case of K5 with a stepped one.

**How it showed.** A JVM with no agent persisted 20 payments. Its successor, whose wall clock was 10 minutes ahead, recovered them and released the goods, under `within 5m`.
There were 20 false reports and 20 silent misses, in 2 of 2 runs. With a right clock all were under a gap.

**Cause.** `Element.ageOf` takes the store's timestamp from the reader's wall clock, and `JournalAge.writtenBy` believes that to within a minute. The agent knows cluster time, and never compares the two.
By the code, `CrossingRecord.wasWrittenBefore` has the same mistake for queries and Kafka, and a writer's slow clock has the same effect.

**State.** Open. `lab/finds/run skew-5` shows it, with `lab/finds/skew/skew-5-stepped-clock-ages-a-write.py`.
