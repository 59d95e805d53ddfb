# rules-2: `Object` matched no message in `rules test`

**Found by** the examination of the rule language, rules-2.

**How it showed.** The manual's own rule with `Object` was untriggered in a test, and reported on a live cluster.

**Cause.** A test's message had its own name and its declared supertypes, and never `java.lang.Object`.

**Fix.** `TestFile.classNames` adds it. **Cost.** None.

**Test.** `RuleTestsTest.objectIsAnyMessage`, seen failing, and `lab/finds/run rules-2`.
