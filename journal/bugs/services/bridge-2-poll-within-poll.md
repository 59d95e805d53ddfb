# A poll within a poll left the outer records unread (bridge-2)

**Found by** the test of the connectors. A rebalance listener polled a second consumer, and all 40 verdicts on the outer poll's records were wrong, with no gap.

**Cause.** `KafkaPoll.end` cleared the thread's poll, so the later records passed for ones that the application had made.

**Fix.** It puts the outer poll back. Also, a `ConsumerRecord` that a listener makes no longer ends the trust in the client: the hook on fetching counts as silent only if the poll returns records. It costs nothing.

**Test.** `KafkaIT`, the rows `read outer`. A deserializer polls there, since the mock broker has no groups.
