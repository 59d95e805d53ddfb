# A message was received twice if its handler completed its own future, or was the first to read a Kafka record, and then stashed it

**Found by** reading, after the fixes of retry-1 and retry-2.

**How it showed.** The agent's tests found two steps for one message, with the JDK's, Scala's and Guava's futures, and with a batch of records.

**Cause.** A completion and a first read were recorded at once. Any record settles a step, and a step that stashes sends its message to itself.

**Fix.** Both wait until the step is confirmed or withdrawn. A completion waits only if this same handler made the future, and, for the JDK's and Scala's, nobody waits for it yet (`OwnFutures`). Any other completion tells somebody something, and stays a send.
The first version let `copy` and `allOf` keep the stand-in for the completion, which would have been an unknown past in a healthy run. They now settle the step, as a callback does.

**Cost.** Another thread that finds such a future in shared memory, and reads it before the handler sends or ends, has an unknown past.

**Tests.** `completeAndStash`, `promiseAndStash` and `guava-completeAndStash` in `OrderIT`, and `after the stashed batch` in `KafkaIT`, all seen failing.
