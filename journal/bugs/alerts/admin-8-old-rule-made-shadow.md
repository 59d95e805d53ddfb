# admin-8: a rule of 0.5.0 that became a shadow lost its gaps' ends

**Found by** the test of upkeep, admin-8.

**How it showed.** A webhook got an open gap, and never its end.

**Cause.** Rules of 0.5.0 have no stored tags. `RuleBook.tagsAfter` took the missing tags for a new rule, which had never alerted.

**Fix.** An installed rule with no tags has the default ones. Entries of earlier formats do what they did.

**Cost.** None.

**Test.** `QuietReportsTest.aRuleFromBeforeTagsHadAlertedUntilItBecameAShadow`, seen failing, and `lab/finds/run admin-8`.
