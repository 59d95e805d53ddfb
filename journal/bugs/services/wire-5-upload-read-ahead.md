# wire-5: a later chunk of an upload by the JDK's `BodyPublishers.ofInputStream` does not follow the read that gave it

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 13 false reports of 20, which named an assumption, and 13 silent misses. A stream's `asInputStream` as the body shows it too.

**Cause,** not yet proved. The JDK's `PullPublisher` seems to read one chunk ahead, to learn whether the body has ended. A later task, which has no past, then sends that chunk, so `JdkClientHooks.SendRequestBody` records no exit after the read.

It is open, and no fix has been tried. `lab/finds/run wire-5` shows it.
