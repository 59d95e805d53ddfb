# A story called both events of a removed rule's race its triggers (removed-race-names-both-events)

**Found by** Yard, in 77 of 5,098 verdicts of stories.

**How it showed.** Under `when any sends P must not be concurrent with any sends R`, a story has the line `violated` for the `P`. Once the rule has been removed, it has the same line for the `R`, which never was a trigger. The report that the line names is true.

**Cause.** A pair has one report, even if each of its events is a trigger. An ended rule's patterns are not kept, so `FormerRules` takes both for triggers.

**Fix.** The other event gets the line only if the report's rule writes it exactly as its `when`, so that it surely fits that too. The report has the rule's text, but not its file's declarations, so other patterns cannot be matched again.

**Cost.** Where the two patterns differ and an event fits both, a removed rule's story has the line only at the report's own trigger.

**Tests.** `StoryTest.aRemovedRuleNamesOnlyTheTriggerOfARace`, which was expected to fail, and `itNamesBothEventsIfTheyHaveOnePattern`.
