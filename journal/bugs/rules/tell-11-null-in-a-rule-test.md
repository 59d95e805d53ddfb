# tell-11: `expect ... with (o: null)` failed though the report was there

**Found by** the examination of the clients, with `rules test`.

**Cause.** A report leaves out a variable whose value is null, and the expectation looked for the entry.

**Fix.** It compares values, and a missing one is null. **Cost.** None.

**Test.** A case of `RuleTestsTest.passes`, seen failing.
