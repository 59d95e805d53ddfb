# readers-see-the-secret: readers could see the secret that guards keys and ids

**Found by** a reading of [public-5d](../rules/public-5d-entities-with-one-hash.md).

**How it showed.** The feed's `lineage`, and the page's addresses of other monitors, were the cluster's id. That id is the secret, so a reader who also chooses keys could make two share a row, and hide a violation.

**Cause.** One random number had two jobs.

**Fix.** Readers get a digest of the id, which is now drawn by `SecureRandom`. Nothing else changes: not the agents' protocol, the ids' scheme or the checkpoints.

**A cluster that was founded by 0.8.0 or earlier is not mended.** Its readers hold its id as their lineage, and have seen it anyway, so it goes on showing it. New ids are negative, which tells the two apart with nothing stored.

| Way to mend it | Why it was not taken |
|---|---|
| Show a digest there too | Every reader would start the feed again, and whoever had noted the id would still have it |
| Draw a new secret in the ledger | Rows in checkpoints are kept under the old secret. Each would have to be doubted, as at the upgrade to 0.8.0, so every open window of every cluster would become a gap. Agents would need the new secret in their welcome, which 0.8.0's cannot read |

The second is sound for keys, and is the one to build if a second such upgrade is worth its gaps.

**Tests.** `EveryRouteTest.noReadShowsTheSecretOfKeysAndIds`. `ClusterIdsTest` is expected to fail for an older cluster.
