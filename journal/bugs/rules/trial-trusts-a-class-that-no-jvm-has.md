# A trial trusted a declared class that no JVM has

**Found by** a tester of 0.8.0.

**How it showed.** Installed, a file with a misspelt `actor X = class ...` had 10 triggers unchecked. Tried, it had 10 violated.

**Cause.** `TriedNames.lacks` passed over every declared kind.

**Fix.** It asks for the same names as the agents are told to look for. See [what a trial must know](../../decisions/what-a-trial-must-know.md).

**Test.** `RuleTrialTest.aKindWhoseClassNoJvmHasHadIsNotJudged`.
