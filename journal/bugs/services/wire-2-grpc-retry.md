# wire-2: a gRPC call that the channel retries does not follow its first attempt

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 20 false reports of 20, which named an assumption, and 20 silent misses, with and without `link-hosts`.

**Cause,** not yet proved. `RetriableStream` takes the first attempt's trailers itself, so they are no entrance. `GrpcHooks.CopyHeaders` gives the next attempt the first one's exit and stamp.

It is open, and no fix has been tried. `lab/finds/run wire-2` shows it.
