# noted-2: a report that a receiver kept refusing was given up

**How it showed.** A receiver answered 400 to one report for two minutes, and was then mended. It never got the report.

**Why it had been left.** To keep the item [held the cursors back](post-1-webhook-keeps-a-refused-item.md), so an alert fired for ever and each new leader repeated all that had come since.
Both come from keeping it behind the cursors, and not from keeping it.

**Fix.** The ledger lists the positions of such items apart, a row for each. `RefusedItems` offers them in rounds, 5 minutes apart. A round ends after ten refusals in a row, and the next goes on from there.
While news keep coming, a refused item gets every second call at most. One that has been deleted or has a later version is dropped from the list.

| Option | Why not |
|---|---|
| A command, `webhooks retry` | Somebody must know to run it. The rounds need nobody |
| A list in the ledger's head, as for items that are set aside | That is written with every entry, so it needs a limit, and past the limit items are lost or block the rest |
| Replay the feed from the first refused item | One item that is never taken would repeat everything at each round |

At first each new refusal put the next round off, so a receiver that refused something every few minutes never had one. A review found that.

**Cost.** A receiver that never takes some items gets up to ten such calls every 5 minutes.

**Tests.** `WebhookTest.aReportThatIsRefusedOnlyForAWhileArrives`, which failed before, and `aNewLeaderOffersWhatWasRefusedAndRepeatsNothingElse`.
