# A webhook's loss went uncounted if the leader changed

**Found by** a reading of the webhooks.

**How it showed.** In a test with a real ledger, a receiver failed on one report, which was set aside and then deleted. The leader changed before its next offer. `webhook_given_up_total` stayed 0.

**Cause.** The ledger counts only what is deleted ahead of a receiver's cursor, and that cursor passes what is set aside. Only the leader's memory knew of the item.

**Fix.** The leader stores the positions that are set aside before it moves the cursor, and the ledger counts their deletion itself. A new leader takes positions off the list as it passes them.
Counting from the cursor that stays behind those items would also count all that was delivered after them.

**Cost.** A new command in format 8. It is written when the list changes, and while a new leader works through what it has inherited.

**Tests.** `WebhookTest.whatIsDeletedWhileSetAsideIsCountedThoughTheLeaderChanges`, seen failing, and `NamedSetsTest.aDeletedGapCountsAsMissedOnlyWhileItIsSetAside`.
