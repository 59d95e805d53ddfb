# A tool's or an agent's revoked certificate worked again after a restore

**Found by** the fix of [restore-undoes-a-revocation](restore-undoes-a-revocation.md), which spared those.

**Cause.** The revocation was only on the disks that were lost.

**Fix.** `revoke` also notes each certificate in the admin's own folder, and `monitors recover` hands those in. Each monitor refuses them from that moment, and keeps them in a file until the ledger has them. So the restored cluster never serves without them.

**What is left.** If the recovery is run with another folder, or the folder cannot be written, nothing that survives knows of the revocation. That run and one with no revocation then look the same to every monitor.
So no fix can keep the unrevoked certificates working. `restore-undoes-anothers-revocation` shows it.

| Way | Why not |
|---|---|
| Tell agents, gateways or monitors with no vote of each revocation, and ask them after a restore | It helps only if one of them survives. In the run in which none does, nothing has changed |
| Refuse every older certificate, as for people | This is the one that is right in both runs. It stops every application's agent just as the cluster returns, and their spools are checked only within 10 minutes. So each restore would lose records for certain, to guard against a revocation that few have |
| The same for tools alone | Prometheus could no longer scrape, so no violation would page until it has a new certificate. Revoked agents would still work |

**What the fix broke.** A revocation that came back this way had no entry in the record of changes, and the returning monitors then had none to add. `recovery-undoes-a-revocation` showed that. Each that a monitor lacks now has an entry.

**Cost.** One folder that serves two clusters revokes in both, once the second is recovered. No format changed.

**Tests.** `lab/finds/run restore-undoes-a-tools-revocation`, and `AuditTest.aRevocationThatComesWithARecoveryHoldsAtOnceAndOutlastsARestart`.
