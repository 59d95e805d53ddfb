# admitted-29: a report that was refused with two statuses in turn stopped its webhook

**Found by** the test of the stated limits, admitted-29.

**How it showed.** A receiver answered one report with 400 and 422 in turn. 5 of 5 later reports were not posted in 150 s.

**Cause.** An item was given up only if the refusals just before and just after the notice had the same status.

**Fix.** The refusal after the notice must have any status with which that item, sent alone, was refused before. There are few statuses, so this always comes about.

**Considered and dropped.** Setting the item aside, as after a 500. Its next 400 would bring it back, so the receiver would get a notice about it every minute for ever.

**Cost.** None.

**Test.** `WebhookTest.aReportThatIsRefusedInSeveralWaysBlocksNoOther`, seen failing, and `lab/finds/run admitted-29`.
