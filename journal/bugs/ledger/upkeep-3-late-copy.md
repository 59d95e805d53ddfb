# A copy that ended late put the store back

Read from the code as lead 4 of the review of the ledger, and reproduced as upkeep-3 by a second examination of the operator's tools.

**How it showed.** One `fsync` of a copied database hung, while the monitor caught up through a new leader's log. When it returned, the old copy replaced the store. After a restart of all five, that monitor served without
four acknowledged reports and a rule.

**Cause.** The copy was compared with the store before the sync, and exchanged after it. The store then took the next entry across the hole.

**Fix.** The files are synced first, and the comparison is made under the lock that exchanges the stores. A hole in the applied indexes is an error. A copy also ends with the life that
began it, since an idle life has told the others where its store stands.

**Tests.** `ReplicaTest`. **Cost.** None.
