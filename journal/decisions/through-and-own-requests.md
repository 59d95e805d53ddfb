# Which of a request's strands `through` passes

**Problem.** An actor's continuations bear its identity. A request's bear only the name of whichever thread ran them. So one `map` in a route gave
[10 false reports of 10](../bugs/services/dialect-8-mapped-ask.md).

| Option | Outcome |
|---|---|
| Pass every request and its continuations | Not built. Another key's request that asks a shared actor would hide a race, which is what `through` is there to show |
| Let the agent name an owner on each strand | Not built. It changes the batches and the archive, and leaves old agents wrong |
| Follow all that the request sets up, before each search | Not built. Every trigger would pay, and any loss in the request's time would put it in doubt |
| **After a refusal, follow both records back along strands and set-ups** | Chosen. Records name both links already, and a lost link is seen as lost |

Two records are of one request if their lineages meet at or after a crossing's read. A later read on the stranger's side begins another request, unless it is a response.
On a polling thread all records share a lineage. There the callbacks of earlier records are passed, since only a future that the application has chained leads on from them.
The thread's own wait for an earlier record is not passed: it precedes every later record by accident.

At first only a request that holds one of the two events was passed. [idiom-3](../bugs/services/idiom-3-streamed-after-an-ask.md) showed that to be too narrow: a route often has actors do both.
So a request that causes either event counts too. Another key's request causes neither. Causes are not sought behind a crossing, or behind a stream's step that hides them.

A thread that never read a crossing is left as the contract has it: only the two events' own strands are passed.

**Limits.** A lineage is followed for 4,096 records, and on one strand for 32 records once it spans 10 s. If it is cut on a thread on which the other has run too, the answer is unknown.
Otherwise they are apart, so a race between two long-lived threads stays reported.

**Check.** 3,000 cases of the property test, from the seeds 100, 140 and 160 billion, had no fault.
