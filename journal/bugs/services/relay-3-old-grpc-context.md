# relay-3: a node with no gRPC is a gap once it listens to a `Context` of grpc-context 1.27

**Found by** the test of the agent's fixes for routers, tasks and calls.

**How it showed.** The whole node was an open gap, and `agent-check` said that it would be. At 2ae7202a all verdicts were right. A span alone leaves a live node recorded.

**Cause,** read from the code. `GrpcCancelHooks.AddContextListener` reads a field `context`, which that release lacks. The failure distrusts gRPC, though no call can be made.

**Fix.** The hook no longer reads the listener's context. Each listener of the application's follows the code that added it, whether or not its context is a call's.
The fix of wire-3 had been compared only with gRPC 1.67 and 1.85, though other libraries bring the contexts alone, in far older releases.

**Cost.** Up to two records for each such listener.

**Tests.** `UnknownLibraryIT.anOldContextOfGrpcIsNoLoss` failed without the fix.
