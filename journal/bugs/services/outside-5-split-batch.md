# The later parts of a split batch lost their commit (outside-5)

**Found by** the cases from public bug reports. The broker refused a transaction's batch as too large, the client split it, and 5 readers of 8 were falsely reported.

**Cause.** A commit is one write for each batch, placed at its first offset. The agent decided which record begins a batch when it was appended.

**Fix.** It decides when the broker answers. If the commit has begun by then, a strand that follows it makes the write. That is in time, since the client ends a transaction only after all answers.
The exchange between the committing thread and the I/O thread is gone.

**Cost.** One more record for each batch that the commit itself flushes.

**Test.** `KafkaIT`: `read split tail`.
