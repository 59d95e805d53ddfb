# noted-22: a Kafka read is linked to another record with its offset, timestamp and sizes

**Found by** a review of the limits that the manual and the journal state, and then shown on real processes.

**How it showed.** A program with no agent made a topic anew, and wrote a record with the timestamp and sizes of a monitored one. Its read was linked to the old write. That gave a false report with no assumption, and a silent miss.

**Cause.** The proof has only the timestamp and the sizes. If both writes are monitored and in the rule's window, the link is unsure, as it should be.

| Considered, and not built | Why |
|---|---|
| A hash of the bytes in the proof | It tells of the payload, and equal records still defeat it |
| The producer's id in the proof | It would cover a remade topic, but not producers without idempotence, or two new clusters, whose ids start alike |
| Either in a part of the proof that is compared only if both sides have it | Agents of 0.6.0 must still link with new ones, but `WriteWitness` hashes the whole proof into one code. It needs a new field in both records and in the witnesses |

The manual said that such records are always told apart, and no longer does.

It is open. `lab/finds/run noted-22` shows it.
