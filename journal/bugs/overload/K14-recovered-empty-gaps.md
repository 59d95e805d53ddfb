# K14-recovered: an overload's gap left empty parts in healthy time

**Found by** the audit's `recovered`, which had not run on 0.6.0.

**How it showed.** An outage ended at second 59.6, and at 70 the monitors were 0.3 s behind. Yet gaps of all rules were stored for 70.5, 71.5 and 72.5 s, each with no length. The second outage gave the same.

**Cause.** The [open gap](../../decisions/open-gap-under-overload.md) stays for 8 s after checking was far behind. The leader went on narrowing it meanwhile, every 3 s, and each narrowing stores new parts that later close at their own start.

**Fix.** The leader does not narrow the gap while checking is under 3 s behind. It then closes soon, or is narrowed as soon as checking falls behind again.

**Cost.** For up to 8 s the open gap covers checked time that it would have dropped. What it keeps in the end is no wider.

**Test.** `OverloadTest.theOpenGapLeavesNoPartInTheTimeAfterCheckingCaughtUp`, which was seen failing.

**A wrong guess.** The first run shared its 8 cores with `rolling-restart`. Both had gaps before any fault, so we blamed ten cold monitors. That explained only the other scenario, which passed by itself.

**Not done.** The checker could pass over gaps of no length. But they reach the feed and webhooks, so that would only have hidden them.

## What is left

In the run after the fix no such part lay within 3 s of the limit. **The scenario still failed, by one gap that was 0.3 s too long.** The outage's gap ends 3 s after the ledger's return, for agents that have yet to arrive,
and for one rule a second later. So the ledger must be back 6 s after a monitor's JVM is started. It took 4.7 s in the run before the fix, and 6.4 s in this one, when a full build had begun on the other cores.
That is the cold start of [K14](K14-restart-under-load.md).
