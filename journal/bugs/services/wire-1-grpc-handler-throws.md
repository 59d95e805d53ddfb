# wire-1: the error that a gRPC caller gets does not follow the handler that threw it

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 20 false reports of 20, which named an assumption, and 20 silent misses, with and without `link-hosts`.

**Cause,** not yet proved. gRPC answers for such a handler in `ServerImpl`'s `internalClose`, which closes the stream without `ServerCallImpl.close`. So `GrpcHooks.WriteCall` records no exit.

It is open, and no fix has been tried. `lab/finds/run wire-1` shows it.
