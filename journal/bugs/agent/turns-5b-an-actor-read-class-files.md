# turns-5b: an actor's thread read up to 1,000 class files

**Found by** a review of the limits that the manual states.

**Cause.** Whether the application's `Done` is a message was found out by the first thread that met the framework's. A search in the background that began only then would have left the first messages under a gap.

**Fix.** The search begins when the rules arrive, on a thread of the agent's, for each name that the framework or the JDK's base module has too. The rules wait for it for up to a second.
Searching for every name was not built: a hundred names would read the classes a hundred times.

The lock for a root's task, which this id also stood for, went with [close-1c](../futures/close-1c-a-task-with-a-roots-hash.md).

**Cost.** The first actor system may wait for a search whose answer is never needed. A namesake that is met before its answer, or that no listed jar has, gives a gap until the search ends.

**Tests.** `ClassPathTest.theThreadThatMeetsANamesakeReadsNoFile`, which was expected to fail, and `theAnswerIsThereByTheTimeThatThePlanApplies`.
