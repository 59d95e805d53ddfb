# A tool's or an agent's revoked certificate worked again after a restore

**Found by** the fix of [restore-undoes-a-revocation](restore-undoes-a-revocation.md), which spared those.

**Cause.** The revocation was only on the disks that were lost.

**Fix.** `revoke` also notes each certificate in the admin's own folder, and `monitors recover` hands those in. Each monitor refuses them from that moment, and keeps them in a file until the ledger has them. So the restored cluster never serves without them.

**What is left.** If the recovery is run with another folder, or the folder cannot be written, nothing that survives knows of the revocation. That run and one with no revocation then look the same to every monitor.
Only refusing every older certificate would be right in both, and that would stop all running applications' agents just as the cluster returns. `restore-undoes-anothers-revocation` shows it.

**Cost.** One folder that serves two clusters revokes in both, once the second is recovered. No format changed.

**Tests.** `lab/finds/run restore-undoes-a-tools-revocation`, and `AuditTest.aRevocationThatComesWithARecoveryHoldsAtOnceAndOutlastsARestart`.
