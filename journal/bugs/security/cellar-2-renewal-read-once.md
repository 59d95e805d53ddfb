# A renewal that is unreadable at first is never read again (cellar-2)

**Found by** the test of renewals.

**How it showed.** The new files belonged to another user for 8 s, until a `chown`. A minute later the monitor still used the old certificate.

**Cause.** `RenewedCredentials.current` notes the files' times and lengths even if the load fails, and `chown` changes neither. This was read from the code.

**Fix.** Files that were not taken are tried again every 2 s.

**Cost.** None was measured.

**Test.** `RenewedCredentialsTest`, and `lab/finds/run cellar-2`.
