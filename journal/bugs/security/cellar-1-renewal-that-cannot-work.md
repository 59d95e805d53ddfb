# A renewal that cannot work stops the cluster at its next election (cellar-1)

**Found by** the test of renewals.

**How it showed.** Five monitors got a certificate with a P-521 or an Ed25519 key. `status` had no warning, and the metric showed the new date. The leader was then killed. The others elected nobody, also after its restart, and advised `monitors recover`. With a P-256 key they went on.

**Cause.** `RenewedCredentials.current` takes any files that parse. `Renewal.works` tries them, but only to keep the open connections, and tells nobody. New handshakes with a P-521 key fail with BoringSSL's `NO_COMMON_SIGNATURE_ALGORITHMS`. This was read from the code.

**State.** Open. No fix has been tried. `lab/finds/run cellar-1` shows it.
