# wire-3: a listener on a gRPC server's `Context` does not follow the caller's cancellation

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** False reports, which named an assumption, and silent misses. If the handler has returned, only some calls have them.

**Cause.** `ServerImpl` cancels the context in a task of its own, `ContextCloser`, which has no entrance. `GrpcHooks.EndCall` covers only the call's own listener.

**Fix.** A server's call now begins with its context, which holds it (`GrpcCancelHooks`). `ContextCloser` runs after an entrance, and a listener also follows the code that added it.

**A wrong guess.** The handler does not see that context, but a copy that its constructor makes. The copy is given the call when it is attached.

**The same mistake elsewhere.** These had no record either:

- Entrances: an `isCancelled` that says yes, an `onNext` that throws for a cancelled call, and a read or write of the JDK's server that fails.
- Exits: a gRPC call that its own `Context` cancels, and `cancel` on the future of the JDK's or Play's client.

**Cost.** A field in each gRPC `Context`, and a store when one is made or attached. It was not measured.

**Tests.** `CallsIT`'s `grpc-cancels`, `grpc-context-cancels`, `jdk-cancels` and `play-cancels` failed without the fix. `upload-fails` has the failed read. The throwing `onNext` has no test.
