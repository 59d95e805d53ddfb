# A renewal that cannot work stops the cluster at its next election (cellar-1)

**Found by** the test of renewals.

**How it showed.** Five monitors got a certificate with a P-521 or an Ed25519 key. `status` had no warning, and the metric showed the new date. The leader was then killed. The others elected nobody, also after its restart, and advised `monitors recover`. With a P-256 key they went on.

**Cause.** `RenewedCredentials.current` takes any files that parse. `Renewal.works` tries them, but only to keep the open connections, and tells nobody. New handshakes with a P-521 key fail with BoringSSL's `NO_COMMON_SIGNATURE_ALGORITHMS`. This was read from the code.

**Fix.** Credentials load only with their own key. A running monitor takes a new certificate only if monitors would accept it: by its authority, dates, role and kind of key. A monitor that starts with such a key stops, and names the cause.

**Considered and dropped.** A trial handshake would need BoringSSL before the ledger has said where to unpack it. The JDK's TLS takes P-521, but the ledger's guard against resumed sessions is built for BoringSSL. Checking a change of `ca.pem` alone would keep a leaked authority in use.

**What went wrong.** The first check of a pair signed no bytes. The JDK's Ed25519 never verifies that, so a reader with such a key was refused. cellar-1b showed it.

**Cost.** One signature whenever credentials are loaded. A monitor cannot restart until its folder is mended, and `status` warns of that.

**Test.** `RenewedCredentialsTest`, and `lab/finds/run cellar-1`.
