# A search for a key's gaps missed other spellings of it

**Found by** a reading of the API.

**How it showed.** `gaps?key=7.00` found no gap that lists 7, though `reports` finds that key.

**Cause.** Only the search for reports put the key into the form in which values are stored.

**Fix.** Both use `SoughtKey`.

**Test.** `CoverageTest.aRemovedRuleIsRememberedAndAGapIsFoundByItsKey`, seen failing.
