# agent-20: a `SubmissionPublisher` and a wait for a pool's end ordered nothing

**Found in** the leads of the examination of the agent, while agent-19 was being fixed.

**How it showed.** A flow that passed through a publisher's buffer, or that waited with `awaitTermination`, was correct and was reported: 14 false reports in 20 verdicts.

**Cause.** Neither had a hook, and what followed them did not get an unknown past. A pass through `java.util.concurrent` found four more of the kind.

| Hand-over | Now |
|---|---|
| `awaitTermination`, `isTerminated`, `close`, `awaitQuiescence` | Each pool keeps the last stamp of each task and callback that has ended on its threads, and the waiter comes after them all (`Pools`) |
| `SubmissionPublisher` | Each call to a subscriber is a continuation of its submitter, after the call before it and after the request that allowed it (`Subscription`) |
| `ExecutorCompletionService.take` and `poll` | A read of the future |
| `java.util.Timer` | A timer's firing |
| `StructuredTaskScope` of JDK 25 | `fork` gives a task, and `join` waits for those that have ended |

Latches, semaphores, barriers and queues are the application's own locks, which the contract leaves out.

A pool keeps 4,096 stamps, and folds them into records 15 times. After those 65,000 tasks its waiter also has an unknown past. Folding for ever would be exact, but would add a record to every task of every pool, and few pools are ever waited for.
An unknown past for every such wait would have been simpler, but leaves plain cases undecided.

**Test.** `PoolScenes` in `OrderIT`: 13 scenes seen failing on JDK 17, and 10 more run on JDK 25. `lab/finds/run agent-20`.

**Cost.** Up to 64 KB for each of the application's pools, and a short lock for each of its first 65,000 tasks. The first wait writes a record for each, and later ones share those. A published item takes a wrapper and up to three records. None of this was timed.
