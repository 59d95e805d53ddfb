# What a `CompletionHandler` sent was a root (completion-handler-is-a-root)

**Found by** a tester.

**How it showed.** A flow wrote a receipt with `AsynchronousFileChannel`, and released in its handler. All 10 correct flows were reported.

**Cause.** The JDK's own tasks are left alone, and no hook set the handler up.

**Fix.** A handler of the application's own is a callback of whoever began the operation, for files, sockets and server sockets (`ChannelHooks`).
A library's is left alone: a server's handlers serve everybody, and each begins the next operation.

**Left.** The tester saw the same for `scala.sys.process.ProcessLogger`, whose threads are Scala's own. That was not tried.

**Tests.** `ChannelScenes` in `LibrariesIT`, seen failing; `lab/finds/run completion-handler-is-a-root`.

**Cost.** One object for each such operation.
