# noted-9: correct flows are reported if only a Kafka record's value passes through the application's own queue

**Found by** a review of the limits that the manual and the journal state, and then shown on real processes.

**How it showed.** All 20 correct flows were reported, each with `no outside order`, and 20 violations of the opposite rule were missed.

**What is fixed.** Any code that gets the record itself reads it when it looks inside. That was admitted-10, and `KafkaIT`'s row `read by an actor first` tests it.

**Cause of the rest.** That of K6b. The value is the application's own object, and a use of it runs no hook.

**Fix.** Two ideas had been rejected singly. Knowing the value by its identity gives false links for shared objects, and recording all of the JDK's queues hides races behind pools and loggers. Together they are narrow enough.
If a thread puts the value that it has last taken out of a record in one of six blocking queues, whoever takes or drains it from that queue reads the record.
If the value is an enum, a small number or another constant, or is queued from two sources, the taker's past is unknown.

**Cost.** In a JVM that reads Kafka, `value()` makes a weak reference, and each insertion in such a queue reads a thread-local. Elsewhere it reads one flag. It was not timed.

**What is left** is K6b: anything that the application makes from the value, and any other kind of shared memory. Nothing ties such an object to its record.

**Tests.** `KafkaIT`'s rows `after one value` and `after the next value`, and `lab/finds/run noted-9`.
