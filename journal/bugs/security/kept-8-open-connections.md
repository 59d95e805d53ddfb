# kept-8: open connections outlived their authority

**Found by** reading the [fix of upkeep-5](upkeep-5-resumed-sessions.md). Shown by tests on real sockets.

**How it showed.** After the authority was replaced, an agent's connection, a call on the ledger's port and a stream of the feed all went on with the old credentials.

**Cause.** The other end was checked once, after the handshake.

**Fix.** Each connection keeps a `Recheck`. When it reads, or a stream writes, that looks at the authorities at most every 5 s, and checks the certificate again if they have changed. A certificate that only expires ends nothing.

**Tests.** `TlsTest` and `MonitorTest`.

**Cost.** Replacing the authority in one step now cuts each monitor and agent off until it has its new folder. The manual gives the steps that avoid that.
