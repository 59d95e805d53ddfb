# vault-3: probe locks a good agent out

**Found by** the test of census-3b's fix. **Open**, with no fix finished.

**How it showed.** After a TLS call with no certificate from its host, an agent whose certificate is signed with SHA-224 is refused until the monitor restarts.

**Cause, from the code.** `Tls` serves that host with the JDK's TLS for good. The fix that brought this stays, since P-521 and Ed25519 keys never worked without it.

**Test.** `lab/finds/run vault-3`, expected to fail.
