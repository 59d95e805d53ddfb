# Confluent's builds of Kafka's client counted as unknown (confluent-client)

**How it showed.** All 10 correct flows through Kafka were gaps.

**Cause.** Confluent numbers the same code in its own way: 7.8.0-ccs is Apache's 3.8.

**Fix.** Versions that end in `-ccs` or `-ce` are known from 6.1 to 8.4. The hooks are still tried on the class files, and still have to fire.
Confluent's own jar is not in Maven Central and was not tried: the tests give Apache's jar such a number.

**Tests.** `LibraryTest`; `lab/finds/run confluent-client`.
