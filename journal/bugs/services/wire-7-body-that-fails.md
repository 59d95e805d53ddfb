# wire-7: the failure of a streamed response is no entrance in the JDK's clients, or for Play's `get`

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 15 false reports of 15, which named an assumption, and 15 silent misses. Pekko HTTP's client and Play's `stream` leave such a trigger unchecked, as they should.

**Cause,** not yet proved. These clients record only a part that arrives. The JDK makes no `HttpResponseImpl` for a failed body, and `JdkHttp.WHOLE_BODIES` are not wrapped. `ReadUrlBody` does not fire on a throw, and Play's `handleRead` is not called.

It is open, and no fix has been tried. `lab/finds/run wire-7` shows it.
