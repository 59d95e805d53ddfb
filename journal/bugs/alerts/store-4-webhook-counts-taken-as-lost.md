# store-4: a webhook counted items that it had delivered as given up

**Found by** the examination that tried to break the fixes to stored data, store-4. The [fix of K9](K9-webhook-gives-up.md) caused it.

**How it showed.** With one report set aside, `reports delete --all` counted 13 as given up, of which 12 had been taken. The deleted one was still posted every 30 s.

**Cause.** The cursor stayed behind what was set aside, and the ledger counts every deletion beyond a cursor as missed.

**Fix.** What is set aside has a cursor of its own, which only tells the next leader where to start. A deleted item is dropped when its turn comes, and counted once.

**Cost.** One more write for each delivery. That one count is in the leader's memory, like that of a refusal.

**Test.** `WebhookTest.deletingWhatWasSetAsideEndsItsOffersAndCountsOnlyIt`, seen failing, and `lab/finds/run store-4`.
