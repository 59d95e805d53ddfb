# accent-1: what is sent for a malformed Kafka record does not follow its write

**Found by** the test of ordinary programs.

**How it showed.** A loop caught `RecordDeserializationException` and told an actor of the key, or the deserializer itself did. That gave 40 false reports of 40, and as many silent misses.

**Cause.** A record got its position only in `ConsumerRecord`'s constructor, which runs after the deserializers.

**Fix.** `KafkaParse` records a read if a deserializer sends or waits, and if `poll` throws its failure. So it does in the connector's actor.
A read at each record's parsing would be simpler, but would put the first record's handling after the whole batch.

**Cost.** One small object for each record. It was not timed.

**Tests.** `KafkaIT`'s rows `told by a deserializer`, `caught`, `told in the connector` and `failed stream`, and `lab/finds/run accent-1`.
