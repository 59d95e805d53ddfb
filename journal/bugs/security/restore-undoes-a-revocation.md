# restore-undoes-a-revocation: a revoked certificate worked again after a restore

**Found by** a tester. The manual had warned of it.

**How it showed.** Ada's certificate was revoked after the backup. After the restore she edited her set.

**Cause.** Revocations are only in the ledger, and the backup lacks the later ones.

**Fix.** After a recovery that may have lost entries, the API refuses every person's certificate that was issued before it. That needs nothing stored: the lineage has the recovery's time, and a certificate has its own. `causeline credentials` dates certificates back by a day, which is added again.

**Tools' and agents' certificates are spared.** Refusing them would lock out the operator who is restoring, and every running application. Two runs leave the same backup, one with such a revocation and one without, so a monitor cannot tell them apart. So [the admin's folder keeps those](restore-undoes-a-tools-revocation.md).

**Cost.** People need new certificates after a restore. With another authority, so does a tool whose name is not `causeline-reader` or `causeline-admin`.

**Tests.** `lab/finds/run restore-undoes-a-revocation`, and `RestoredCertificatesTest`.

**What the fix broke.** An admin's certificate from the operator's own authority, with no name but its role, counted as a person's. The restore then locked out the very credential that had made it.
Five cases of `RestoreTest` showed that in the full CI. Such a subject now counts as a tool's.
