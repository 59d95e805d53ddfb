# A wrapped task was lost to its own future (wrapped-task-is-lost-to-its-future)

**Found by** a tester of [the fix for libraries' own pools](task-on-a-servers-pool.md), which had caused it.

**How it showed.** `submit(task).get()` no longer followed the task, if Micrometer's or Dropwizard's executor wrapped Tomcat's pool or virtual threads. Nor did a listener on Netty's `submit`. 33 of 40 correct flows were reported.

**Cause.** The application's task got a frame of its own inside the library's wrapper. The future was completed in the frame below, which learned nothing of it.

**Fix.** A wrapper that holds a task of the application's is noted too, so the frame begins at the outermost one, and a task that is inside a running one gets no second frame.
A wrapper that cannot be seen through is still possible. So whatever has called a task that left a record now gets an unknown past, on any thread. A pool with several threads drops that as its next task begins.

**Tests.** `*-wrappedAndAwaited-*` and `netty-listener` in `LibrariesIT.strangersStayStrangers`, which failed without the fix, and the find.
