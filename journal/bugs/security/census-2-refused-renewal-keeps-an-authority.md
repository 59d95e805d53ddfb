# A refused renewal keeps a removed authority trusted (census-2)

**Found by** the test of the fix of cellar-1, which caused it.

**How it showed.** A monitor got a new `cert.pem` without its key, and a `ca.pem` without the old authority. That authority's administrator switched a rule off 20 s later.

**Cause.** Read from the code. `RenewedCredentials.current` takes or refuses the monitor's own certificate and its authorities together.

**Fix.** `ca.pem` is taken by itself, whatever becomes of the certificate and the key.

**Cost.** None was measured.

**Test.** `RenewedCredentialsTest.anAuthorityGoesThoughARenewalIsRefused`, and `lab/finds/run census-2`.
