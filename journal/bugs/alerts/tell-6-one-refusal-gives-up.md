# tell-6: a webhook gave up a report at its first 403

**Found by** the examination of the clients. [The fix of K9](K9-webhook-gives-up.md) caused it.

**How it showed.** A receiver answered 500 to items, and then 403 to everything for 20 s. The report in hand was given up at the first 403.

**Cause.** One flag said "the receiver works, so this item is at fault". It was set after 500s too, where it only lets an item be set aside, and it lasted through other failures.

**Fix.** An item is given up only if the call before was a notice that the receiver took, and the item was refused with the same status before and after it.

**Cost.** A receiver that refuses one item with ever-changing statuses holds up the later ones until a status comes again. `aReportThatIsRefusedInSeveralWaysBlocksNoOther` has five in turn.

**Tests.** `WebhookTest.failuresOfOneKindAreNoProofForARefusalOfAnother`, seen failing, and `lab/finds/run tell-6`.
