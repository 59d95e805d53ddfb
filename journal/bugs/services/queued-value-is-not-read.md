# queued-value-is-not-read: some ways through a blocking queue were no read

**Found by** a tester.

**How it showed.** With `transfer`, or with `peek`, 40 of 40 flows were reported.

**Cause.** Only `put`, `offer`, `poll`, `take` and `drainTo` were hooked.

**Fix.** So is every method that shows a value: `peek`, iterators, streams, `forEach`, `removeIf` and `toArray`, and `transfer` on the way in.

**Tests.** `KafkaIT` crosses these with five queues, and `lab/finds/run queued-value-is-not-read`.

**Cost.** One read of a flag in those methods, in a JVM that reads no Kafka.
