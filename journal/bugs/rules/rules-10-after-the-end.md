# What comes after a history's end

The examination of the rule language found both of these, with no fault.

## rules-10: a second start was taken for the first

A `Book` came again 4 s after its `Delivered`. Ten double releases of ten were held, and ten correct ones were reported. The end had freed all of the key's events, the history's own included.

`EndedHistories` now keeps a code of each ended key for 10 minutes, or the longest `within` of the rules with that history. A start that finds its code is marked. It discounts no loss, and a window that reaches back
to the freed events is unchecked unless a seen event decides it.

Keeping the end's own event in the key's row would have been simpler. By estimate, that is 90 bytes for each of 14 million keys at the reference load, which is several times all other state. A code takes about 16 bytes of heap, and 8 in a checkpoint.
A partition keeps at most one code for each 512 bytes of the heap for slices. Past that it drops the oldest, and marks every start until they would have expired.

## rules-11: a trigger after the end stayed open for ever

Only an end after the trigger closed its window. Now a trigger whose history has ended, with no start since, is unchecked after 2 s unless its event has come. One with no known start may belong to a flow that is older than
the rule, so it gets a gap only after as long as an end is remembered, and stays open. Flagging it at once would have put every flow in flight under a gap when a rule is added.

The first try also counted an end that was in the row but not yet old enough to be judged, and so gave up on triggers before their end. Four of the property test's cases showed that.

The fix at first also dropped that trigger then (order-4, from the examination of these fixes). So a new rule reported no flow in flight that lasted over 10 minutes, where 0.2.0 had. Such a flow is decided again.

That fix also left out the gap under any rule that came to a running system, so there a trigger after a forgotten end stayed open for ever (rules-11b). It cannot be told from one of an old flow. Both now get the gap, and stay open.
Only a trigger of the rule's first 10 minutes is spared, since no end can have been forgotten by then. It may still follow an end from before the rule, so it gets its gap after a day.

**Cost.** A flow that is older than its rule gets a gap if its trigger comes after those 10 minutes and stays open for 10 more. It is still decided.

`HistoryEndTest` shows all of this.

## The wait (rules-11b-wait)

An end expired by age even while ends were few. Now a partition keeps the last 8,192 that have expired, in its checkpoints too, so a trigger after one is unchecked in 2 s. They do not mark a second start, which would take verdicts from keys that are used again. That costs up to 64 KB in a whole checkpoint, and by estimate 128 KB of heap a partition, which no budget counts. `aTriggerAfterAForgottenEndHasItsGapAtOnce` was expected to fail, and passes.

**What is left (end-before-the-rule).** A trigger after an end that is older than those, or than the rule, has the same records as one of a flow that is older than its rule, so both get the same answer. No violation of either is settled while it waits, and it counts as open, not as held.

| Way to flag it sooner | Why not |
|---|---|
| Flag every trigger with no known start | `aFlowThatIsOlderThanItsRuleIsDecidedHoursLater` is rightly decided today, and would be unchecked |
| Do so only under a rule that was there from the start | A flow that an application recovers from its journal is older than such a rule too |
| Remember every end | That has no bound, and an end from before the rule was never recorded |
