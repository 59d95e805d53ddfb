# rules-6: a text literal was changed

**Found by** the examination of the rule language, rules-6.

**How it showed.** A rule spelt "Göteborg" with a combining diaeresis, as the application did. Its test passed, and the cluster missed 10 of 10.

**Cause.** The whole file was converted to NFC, quoted text included. Nothing converts the application's values.

**Fix.** Quoted text keeps its characters. An editor that decomposes a whole file now changes what its literals mean, so such a literal gets a warning that
names the cause. `RuleCompilerTest` required the opposite of that one literal, and now requires it of the names alone.

**What was considered.** Converting the application's values too would join keys that differ, and costs each message time. Comparing only with literals under
NFC cannot work for hashed fields. **Cost.** None.

**Test.** `RuleCompilerTest.quotedTextKeepsItsCharactersAndAnUnusualFormIsWarnedOf`, seen failing, and `lab/finds/run rules-6`.
