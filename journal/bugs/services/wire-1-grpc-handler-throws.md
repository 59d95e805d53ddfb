# wire-1: the error that a gRPC caller gets does not follow the handler that threw it

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 20 false reports of 20, which named an assumption, and 20 silent misses, with and without `link-hosts`.

**Cause.** gRPC answers for such a handler in `ServerImpl`'s `internalClose`, which closes the stream without `ServerCallImpl.close`. So `GrpcHooks.WriteCall` records no exit.

**Fix.** Any callback of a call that throws records an exit, in its own frame (`Calls.Running.end`). That covers interceptors and listeners too.
A hook on the stream's `close` was rejected: the handler's frame has ended by then, so the exit would lose its cause.

**The same mistake elsewhere.** The JDK's `HttpServer` closes the connection of a handler that throws. Each close of a connection is now an exit.

**Cost.** One record for each such failure.

**Tests.** `CallsIT`'s `grpc-handler-throws` and `*-body-fails` failed without the fix.
