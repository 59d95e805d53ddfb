# `webhook_given_up_total` fell at a restart

**Found by** a tester's reading of the code.

**How it showed.** The ledger dropped a removed webhook's count, and each monitor kept it only in memory. After a restart the total was lower. Prometheus takes that for a counter that began again, and so alerted for all that was left.
For its first second a monitor also lacked the counts of the added webhooks.

**Fix.** The ledger adds a removed webhook's count to one that stays, and the total is read from the ledger alone. It also keeps the count of a `--webhook` that is no longer given. Only a restore lowers it.

**Cost.** It is part of the ledger's format 15.

**Test.** `AddedWebhooksTest.neitherAskingForValuesNorARemovalChangesTheCountOfMisses`.
