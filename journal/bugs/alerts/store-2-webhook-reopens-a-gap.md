# store-2: a webhook posted a gap's open version after its closed one

**Found by** the examination that tried to break the fixes to stored data, store-2. The [fix of K9](K9-webhook-gives-up.md) caused it.

**How it showed.** A receiver failed on a gap while it was open, and took it when it had closed. Half a minute later it got the open version, and so had it open for ever.

**Cause.** An item that is set aside was treated as independent of all others. Versions of one gap or report are not.

**Fix.** A version that is taken, given up or set aside replaces the earlier ones that were set aside. **Cost.** None.

**Test.** `WebhookTest.aGapThatWasSetAsideIsNotPostedAfterItsLaterVersion`, seen failing, and `lab/finds/run store-2`.
