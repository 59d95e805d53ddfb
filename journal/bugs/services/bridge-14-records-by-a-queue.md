# A record that came by the application's queue was not read (bridge-14, admitted-10)

**Found by** the test of the connectors, and by the test of the manual's limits. An actor, a stream, or a task that began after the poll took records from a queue. Every correct flow was reported, and `must not` was missed.

**Cause.** Where a message or a set-up could have brought the record, the agent took it that one had, and recorded nothing.

**Fix.** Each step that looks into a record which another has read records a [repeated read](../../decisions/repeated-reads.md).

**Cost.** One record for each such step, and one more for a transaction's commit.

**Tests.** `KafkaIT`: `read by an actor` and `read by a new thread`. `CrossingsTest.aRepeatedReadOrdersButSkipsNobodyWhoPassedTheRecordOn`.
