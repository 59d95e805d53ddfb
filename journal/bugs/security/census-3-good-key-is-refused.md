# Good keys of administrators and agents are refused (census-3, census-3b)

**Found by** the test of the fix of cellar-1.

**How it showed.** On JDK 17.0.15, the command said `key.pem is not the key of cert.pem` of a matching Ed25519 pair. Such a pair works with 0.6.0.
An agent with a P-521 key fails each handshake (census-3b). So does one of 0.6.0 with Ed25519. The manual limits only a monitor's key.

**Cause.** Neither was confirmed. `Credentials.requirePair` signs an empty message, which that JDK's EdDSA seems not to verify. The port for agents seems to accept only the kinds of key that the ledger's TLS does.

**Fix.** The trial signs some bytes.

**What is left** (census-3b, open). The monitors' BoringSSL asks an agent for no such key. The agent now names that cause, but still cannot connect.

**Cost.** None was measured.

**Test.** `RenewedCredentialsTest.aReaderMayHaveAKindOfKeyThatNoMonitorCan`, and `lab/finds/run census-3`.
