# tell-3 (rest): renaming a pattern's variables hid its error

**Found by** a reading of the journal.

**How it showed.** `status` and `rule_errors` lost the error until the next such event.

**Cause.** An error is shown while the rule has its pattern's text, and that text has the variables' names.

**Fix.** The texts are compared word by word, and a variable may differ. Writing errors without the names would have left the stored ones unmatched. An error of release 0.4.0 names no pattern, so nothing can tell that it was mended; it goes when the rule's counts begin anew.

**Test.** `PatternTest.anErrorOutlastsTheRenamingOfItsVariablesAlone`, seen failing.
