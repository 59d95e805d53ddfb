# admitted-28: a restart erased the count of what a webhook gave up

**Found by** the test of the stated limits, admitted-28.

**How it showed.** One report was never taken, and `webhook_given_up_total` went from 1 to 0.

**Cause.** The count was in the leader's memory.

**Fix.** It is kept among the cursors, and written before they pass the item. Cursors only rise, so a repeated write changes nothing.

**Cost.** A crash between the two writes offers the item again, and may count it twice.

**Test.** `WebhookTest.oneRefusedReportIsToldOfAndBlocksNoOther`, seen failing, and `lab/finds/run admitted-28`.
