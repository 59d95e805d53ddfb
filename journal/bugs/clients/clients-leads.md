# Three leads in the clients

**Found by** the two examinations of the clients, as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `causeline web` answered 500 to a query with a bare `\|`, `{` or `^` | It made a URI of the query, which threw | 400 | `ApiTest.gatewayReadsOnlyForTheHolderOfItsToken` |
| `reports/%00` got HTML | Jetty refuses such a path before any handler | Jetty's own refusals are JSON too | `ApiTest.namesTheCauseOfABadRequest` |
| By the code, a restart could fire `WebhookGaveUp` again | A starting monitor stated 0, and then the ledger's count | It states none until it knows the cluster | `MetricsTest` |

**Cost.** None. **Left:** two webhooks that differ only in `#values` still share a cursor, and a refusal is still counted only in the leader's memory.
