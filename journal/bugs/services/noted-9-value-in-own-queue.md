# noted-9: correct flows are reported if only a Kafka record's value passes through the application's own queue

**Found by** a review of the limits that the manual and the journal state, and then shown on real processes.

**How it showed.** All 20 correct flows were reported, each with `no outside order`, and 20 violations of the opposite rule were missed.

**What is fixed.** Any code that gets the record itself reads it when it looks inside. That was admitted-10, and `KafkaIT`'s row `read by an actor first` tests it.

**Cause of the rest.** That of K6b. The value is the application's own object, and a use of it runs no hook.

| Considered, and not built | Why |
|---|---|
| Knowing the value by its identity when it is sent | Code mostly parses it first. An enum or a cached number is shared among records, and would give false links |
| Recording the JDK's queues | Pools, loggers and drivers use them too, and their order would hide races. The contract leaves shared variables out |

It is open. `lab/finds/run noted-9` shows it.
