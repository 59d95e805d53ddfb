# upkeep-7: renewing the agents' certificate brought back the old hash key

**Found by** the second examination of the operator's tools, upkeep-7.

**How it showed.** The key was changed, and the `agent` folder later renewed, both as documented. New JVMs had the first key, and 11 of 11 violations went unreported, under gaps.

**Cause.** A renewal copied `authority/hash.key`, which no documented step changed. It also began by removing the folder that held the new key.

**Fix.** The two names are one file, by a hard link, so a key that is written over `agent/hash.key` outlives that folder. A renewal now needs only `cert.pem` removed,
and a key that the folder still has replaces the authority's. A symbolic link would not survive being copied to a node.

**Not covered.** The link is lost if the file is replaced or the authority is copied elsewhere, and credentials of 0.2.0 have none. Removing the whole folder then
still destroys the only new key here, so the manual no longer says to.

**Cost.** None. **Test.** `CommandsTest.aRenewalKeepsAHashKeyThatWasChanged`.

## upkeep-7-replaced

Nothing can bring back a key whose only copy was deleted, so the documented step must never make such a key. `credentials --new-hash-key` writes the authority's copy first.
The find replaced the file by hand, which the manual no longer says to do. It now breaks the link as a copy would, and uses the command. `CredentialsCommandTest` has the same.
