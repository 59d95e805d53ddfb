# The gap of an unread join named other services' rules

**Found by** the audit's `nodes-day`, on starved cores.

**Cause.** A node that joins while checking is far behind gets a gap for the time before, since nobody has read how long it ran unheard. That gap was older than `applies to`, and named every rule.
It is for that node's triggers alone, so it left nothing else unchecked. But another team would see a gap for its rules.

**Fix.** It leaves out the rules that do not apply to the node's service, unless one was edited in that time or has yet to be compiled.

**Test.** `ScopedRulesTest.aJoinThatIsNeverReadConcernsOnlyItsServicesRules`.
