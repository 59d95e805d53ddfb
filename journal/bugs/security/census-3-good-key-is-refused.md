# Good keys of administrators and agents are refused (census-3, census-3b)

**Found by** the test of the fix of cellar-1.

**How it showed.** On JDK 17.0.15, the command said `key.pem is not the key of cert.pem` of a matching Ed25519 pair. Such a pair works with 0.6.0.
An agent with a P-521 key fails each handshake (census-3b). So does one of 0.6.0 with Ed25519. The manual limits only a monitor's key.

**Cause.** Neither was confirmed. `Credentials.requirePair` signs an empty message, which that JDK's EdDSA seems not to verify. The port for agents seems to accept only the kinds of key that the ledger's TLS does.

**Fix.** The trial signs some bytes.

**census-3b.** The monitors' BoringSSL asks an agent for no such key, and Netty has no call to change that list. So after a handshake that fails in that way, a monitor serves the agents of that host with the JDK's TLS. The checks of authority and role are the same.

The first try went only by a missing certificate, which cured Ed25519. With P-521 the JDK picks the certificate, fails to sign, and the agent hung up without a word. It now sends its alert. An agent of 0.6.0 does not, so one with P-521 must be replaced.

| Other option | Why not |
|---|---|
| The JDK's TLS for all agents | It is slow until it is compiled, which is when a restarted monitor gets the agents' backlogs |
| The JDK's after any failed handshake | Each outage would move healthy agents to it |

**Cost.** Such an agent's first call to each monitor fails, so its node joins later.

**Tests.** `RenewedCredentialsTest.aReaderMayHaveAKindOfKeyThatNoMonitorCan`, `AgentKeysTest`, seen failing, and `lab/finds/run census-3`.
