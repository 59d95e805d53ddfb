# record-from-a-queue-is-no-cause: a record from the application's queue was known not to be a cause

**Found by** a tester.

**How it showed.** An actor took each record from a queue at a tick. 20 of 20 were reported under `must be caused by`, and paged.

**Cause.** A [repeated read](../../decisions/repeated-reads.md) is a wait, and a walk of causes took its step's causes for complete.

**Fix.** Such a read may be a cause. It is tried last, like a polling thread's, so the answer is unknown only where the sought event has caused the record's write.

The first attempt changed nothing, since no record names a wait as its cause. The agent could have made it one, but then each look into a record would have ended the cheap proofs of order, in flows that pass the record by messages too. So the monitors look along a step's own order, and only for a time in which some record was read again. That also serves older agents.

An actor that keeps a record in its state, and looks into it in a later step, cannot be told from one that has it from a queue. Its report under `must be caused by` was true, and is now a suspect.

**Tests.** `CrossingsTest`, and `lab/finds/run record-from-a-queue-is-no-cause`.

**Cost.** Nothing in the application. While records are read again, "no cause" takes a search.
