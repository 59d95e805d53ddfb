# wire-2: a gRPC call that the channel retries does not follow its first attempt

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 20 false reports of 20, which named an assumption, and 20 silent misses, with and without `link-hosts`.

**Cause.** `RetriableStream` takes the first attempt's trailers itself, so they are no entrance. `GrpcHooks.CopyHeaders` gives the next attempt the first one's exit and stamp.

**Fix.** `Call.retry` records an entrance and then a new exit, with a new stamp, for each attempt but the first.

**The same mistake elsewhere.** A test that has each client call a handler which throws once showed it in all four HTTP clients.

| Client | Where it retries |
|---|---|
| Pekko HTTP's pool | It copies its `RequestContext` with one retry less |
| The JDK's `HttpClient` | `getExceptionalCF`. It may keep its `Exchange`, whose constructor was the only hook |
| `HttpURLConnection` | Its socket's own `writeRequests` |
| Play's client | `NettyRequestSender.retry`. It had the new exit, but no entrance before it |

**Cost.** Three or four records for each retry. After `Call.retry` no answer is recorded, since hedged attempts overlap and an answer does not say which was taken. So such a call's exits fit later entrances, as after a 5xx.

**Tests.** `CallsIT`'s `*-tries-again` failed without the fix. Hedging takes the same hook, and was not run.
