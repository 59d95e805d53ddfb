# A revocation did not come back with its monitors

**Found by** a tester of stored data, on 0.8.0.

**How it showed.** A recovery from two disks had missed a revocation. The monitors that had it returned and handed back the rules, but the certificate went on working.

**Cause.** The file for merging had only sets, reports and gaps.

**Fix.** A returning monitor first revokes all that it knows to be revoked and the cluster does not, with an entry in the record of changes.

**Tests.** `RandomRecoveryTest`, and `lab/finds/run recovery-undoes-a-revocation`.

**Cost.** A revocation comes back whoever made it, so an admin who was revoked on one side can still revoke others on a given-up side. The cure is a new certificate. The other choice would leave a stolen one working.
