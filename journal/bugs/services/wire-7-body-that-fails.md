# wire-7: the failure of a streamed response is no entrance in the JDK's clients, or for Play's `get`

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 15 false reports of 15, which named an assumption, and 15 silent misses. Pekko HTTP's client and Play's `stream` leave such a trigger unchecked, as they should.

**Cause.** These clients record only a part that arrives. The JDK makes no `HttpResponseImpl` for a failed body, and `JdkHttp.WHOLE_BODIES` are not wrapped. `ReadUrlBody` does not fire on a throw, and Play's `handleRead` is not called.

**Fix.** A failure is an entrance where all of a client's failures pass: the future of the JDK's `responseAsync0`, both input streams' reads, and `NettyResponseFuture.abort`.
The JDK's `whenCancelled` would have been a plainer hook, but it is a small private helper, and a build without it would make the node a gap.

A time-out, a cancellation and a refused connection are no entrance, since no server has sent them. A race with the caller's own time-out so stays a report. Any other failure counts as the server's.

**Cost.** One more future for each call of the JDK's client. It was not measured.

**Tests.** `CallsIT`'s `*-body-fails` failed without the fix. `*-times-out` checks that a time-out orders nothing.
