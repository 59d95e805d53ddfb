# bytes-in-a-queue-have-no-cause: an array from a queue had an unknown past, and known causes

**Found by** a tester.

**How it showed.** With `ByteArrayDeserializer` and a queue, `preceded by` was a gap in 20 of 20 flows, and `caused by` a false report.

**Cause.** A class with no fields counted as a constant, and an array has none. For a value that may have come from elsewhere, only the past was made unknown.

**Fix.** An array is no constant, and such a value's causes are unknown too.

**Tests.** `KafkaIT`, and `lab/finds/run bytes-in-a-queue-have-no-cause`.

**Cost.** None that a message pays.
