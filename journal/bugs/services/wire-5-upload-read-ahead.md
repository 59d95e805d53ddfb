# wire-5: a later chunk of an upload by the JDK's `BodyPublishers.ofInputStream` does not follow the read that gave it

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 13 false reports of 20, which named an assumption, and 13 silent misses. A stream's `asInputStream` as the body shows it too.

**Cause.** The JDK's `PullPublisher` reads one chunk ahead, to learn whether the body has ended. A later task, which has no past, then sends that chunk, so `JdkClientHooks.SendRequestBody` records no exit after the read.

**Fix.** Each run of the publisher's task ends with an exit, unless the body is fixed. The chunk leaves only in a later run. `ofByteArrays` has the same task.
Hooks on the two iterators were rejected, since `ofFile` shares one and would get needless exits.

**Cost.** At most one more exit for each chunk.

**Tests.** `CallsIT`'s `stream-read-ahead` and `iterator-read-ahead`.
