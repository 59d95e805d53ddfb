# Monitors left for another cluster's leader

Found as operator-6 by the examination of the operator's tools.

**How it showed.** A replaced monitor's address served another cluster. After a pause of three monitors, the other two said that their own intact data
was another cluster's, advised emptying it, and never returned.

**Cause.** A survey asks every address that was ever heard of, and its users took all answers for their own cluster's. The stranger led, in a later generation, so it was preferred.

**Fix.** `Survey` drops answers with another cluster's data, in one place, so no election, join or recovery sees them. An empty monitor takes for its own the one
cluster that has admitted it. A stranger at a voter's address counts as a voter that is down, and is named in the problem. Forgetting old addresses would not have been enough: a
stale `--cluster` list brings them back at each start.

**Test.** `DiskTest.anotherClusterAtAnOldAddressIsIgnored`, which uses the stale list. **Cost.** None.
