# A report's chain spoiled another rule's walk of causes

**Found by** `DatedPastTest`, before any release. A true violation of `caused by` became a gap, where the release hung on a timer that was set before all that the archives hold.

**Cause.** A key asks for each record once. Asked from a window's start, the archives show that a record which they lack is earlier. A chain asks from time 0, and then the record only counts as lost.
The search of a `preceded by` rule on the same key used to ask first. Since [searches go by ids](../../decisions/steps-where-clocks-may-fall.md) it asks nothing, so its report's chain came first, and the walk of causes found the record lost.
We also suspected the archives' idle nodes and the shared set-ups. A print of each lost record's question showed only the chain's.

**Fix.** The walk of causes places a missing record by its id, as a search does: one that the first event's node made before that event cannot follow it.
It does so only for missing records, since one that is at hand may show that a stream hides causes.

**What is left.** By our reading, a chain that asks first still costs a gap if such a record is another node's. That was so before, and gives no wrong answer.

## A test that the same change outdated

`DeployTest` took a question as the sign that clocks are distrusted at an exit. But its truck's older steps were all fed by the trigger's node, with lower ids than the trigger. No hidden stop or loss can put those after it, so a feed rightly decides with no question.
The test now feeds them from another node, and expects the same as before. The old scenes stay, and must ask nothing.
Each case fails under a fault of its own: the first if every exit is distrusted, the second if a loss hides no fall in `Coverage.fallSince`, and the third without `exitMayHideStop`.
