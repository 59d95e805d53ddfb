# relay-3: a node with no gRPC is a gap once it listens to a `Context` of grpc-context 1.27

**Found by** the test of the agent's fixes for routers, tasks and calls.

**How it showed.** The whole node was an open gap, and `agent-check` said that it would be. At 2ae7202a all verdicts were right. A span alone leaves a live node recorded.

**Cause,** read from the code. `GrpcCancelHooks.AddContextListener` reads a field `context`, which that release lacks. The failure distrusts gRPC, though no call can be made.

It is open, and no fix has been tried. `lab/finds/run relay-3` shows it.
