# tell-3 and tell-4: two alerts outlived the edit that mended them

**Found by** the examination of the clients, who followed each alert's own advice.

| | How it showed | Cause | Fix |
|---|---|---|---|
| tell-3 | A rule was given a time window, and `oldest_open_match_seconds` then grew for ever | The monitors count open matches only for rules with no window, and the ledger kept their last word | The metric leaves out a rule that has a window |
| tell-4 | A misspelt field was corrected, but `status` and `rule_errors` kept its error | Errors lie in the rule's counts, which go on while any clause is kept | An error names its pattern, and is shown while the rule has that pattern |

**What was considered.** Both could be cleared in the ledger at the edit. But findings from before the edit are still on their way then, and under load they
would put the old figure back. Deciding it when it is read has no such race.

**Cost.** An error that 0.4.0 stored names no pattern, so it stays until the rule's counts begin anew. The first version also hid an error after an edit of spacing alone, which the same examination saw; `PatternTest` covers that. If an edit only renames a pattern's variables,
its error goes until the next event shows it again.

**Tests.** `MetricsTest.aRuleThatWasGivenATimeWindowHasNoOldestOpenMatch` and `MonitorTest.anErrorEndsWithItsPatternThoughAnotherClauseIsKept`, both seen
failing, and `lab/finds/run tell-3 tell-4`.
