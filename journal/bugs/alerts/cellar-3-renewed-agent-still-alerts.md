# The alert on an agent's certificate outlasts its renewal (cellar-3)

**Found by** the test of renewals.

**How it showed.** Two minutes after a renewal, `monitor_agent_certificate_seconds_left` still had the old certificate's 10 days. With a shorter one it fell below zero.

**Cause.** `Expiries` has the certificate of each open connection, and an agent does not connect again for a renewal. This was read from the code.

**Fix.** An agent looks at its folder every 10 s. It calls its monitor anew with a renewed certificate, and keeps the old connection until that call is welcomed.

**Cost.** None was measured.

**Test.** `TlsTest.showsARenewedCertificateThoughItsConnectionWorks`, and `lab/finds/run cellar-3`.
