# wire-3: a listener on a gRPC server's `Context` does not follow the caller's cancellation

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** False reports, which named an assumption, and silent misses. If the handler has returned, only some calls have them.

**Cause,** not yet proved. `ServerImpl` cancels the context in a task of its own, `ContextCloser`, which has no entrance. `GrpcHooks.EndCall` covers only the call's own listener.

It is open, and no fix has been tried. `lab/finds/run wire-3` shows it.
