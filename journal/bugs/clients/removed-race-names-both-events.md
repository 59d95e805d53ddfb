# A story calls both events of a removed rule's race its triggers (removed-race-names-both-events, open)

**Found by** Yard, in 77 of 5,098 verdicts of stories.

**How it shows.** Under `when any sends P must not be concurrent with any sends R`, a story has the line `violated` for the `P`. Once the rule has been removed, it has the same line for the `R`, which never was a trigger. The report that the line names is true.

**Cause.** A pair has one report, even if each of its events is a trigger. An ended rule's patterns are not kept, so `FormerRules` takes both for triggers.

**A fix** must tell whether the match fits the `when`. The report has the rule's text, but not its file's declarations. To name only the report's own trigger would lose the line of a match that is one.

**Test.** `StoryTest.aRemovedRuleNamesOnlyTheTriggerOfARace`, as expected to fail.
