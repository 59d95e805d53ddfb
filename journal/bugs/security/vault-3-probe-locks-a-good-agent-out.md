# vault-3: probe locks a good agent out

**Found by** the test of census-3b's fix.

**How it showed.** After a TLS call with no certificate from its host, an agent whose certificate is signed with SHA-224 is refused until the monitor restarts.

**Cause.** A call with no certificate fails just as an agent with an Ed25519 key does, so `Tls` served that host with the JDK's TLS for good. That refuses SHA-224.

**Fix.** A handshake that fails there sends the host back to BoringSSL. An agent calls again at once, so each kind of key gets its turn, also beside a health check that never stops.
A time limit on the fallback would have left the agent out for that long, and a regular health check would have renewed it.

**Test.** `lab/finds/run vault-3`, and `TlsFallbackTest`.
