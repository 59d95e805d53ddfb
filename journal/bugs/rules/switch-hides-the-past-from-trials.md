# A switch of any rule hid the past from trials

**Found by** a tester of 0.8.0.

**How it showed.** After one `off rule`, a trial that had found 10 violations found no trigger.

**Cause.** `Declarations` guessed each text's version by counting back from the present one, and each switch raises that.

**Fix.** The ledger stores the version with each text. Texts that 0.8.0 stored keep the guess, which errs towards a gap.

**Test.** `RuleTrialTest.aSwitchOfAnotherRuleHidesNoPast`.
