# A consumer's interceptor made the thread read its whole batch (bridge-10)

**Found by** the test of the connectors. With an interceptor that only added up sizes, 20 races of 20 were missed, with no gap.

**Cause.** Whoever went through the records read them, also inside `poll`.

**Fix.** Inside the poll that made it, going past a record is no read. The proposed fix was to record no read there at all. But an interceptor that tells an actor a record's value would then be falsely reported.
So a call of `key`, `value` or `headers` is noted, and becomes a read only if the thread sends or waits before the poll returns. The records of an inner poll, or of an earlier one, are read as before.

**Cost.** One set for each poll whose interceptor looks into records, and one test for null in `Frame.open`. Neither was measured.

**Tests.** `KafkaIT`: `read metered`, `read traced` and `read inside`.
