# noted-7: a JVM with no agent gets no gap if only Kafka or calls reach it

**Found by** a review of the limits that the manual and the journal state, and then shown on real processes.

**How it showed.** A service with no agent paid and published 20 keys. All 20 releases were reported, with no assumption, and 20 violations of the opposite rule had no report and no gap.

**Cause.** A read whose write is in no agent's records is a root.

**Why no exact fix is possible.** Replace that service with a script that publishes the same keys and pays nothing. The monitors get the same records, and now all 20 reports are true.
So they must report in both runs or in neither. Neither would make a suspect of every violation in a flow that begins with a request or a record from outside.
An operator could list the topics and hosts that have such peers, but that is a new feature.

It is open. `lab/finds/run noted-7` shows it.
