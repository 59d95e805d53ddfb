# rules-5: an entity had one path in `rules test` and another on a live cluster

**Found by** the examination of the rule language, rules-5.

**How it showed.** With `path "/system/sharding/Customer/vip-*"` a test predicted reports, and the live cluster missed 10 of 10 with no gap.

**Cause.** The real path has the shard between the type and the id. The test's path, and the manual's, did not.

**Fix.** A pattern is tried against the path with its shard and without, in the one method that the agent and `rules test` share. A test's entity is in shard 0.

**What was considered.** Giving the test the real form alone would have made the two agree, but the rule that follows the manual would still have matched
nothing. Dropping the shard alone would have broken the rules that work today with a `*` in its place.

**Cost.** A pattern that names one shard by its number cannot be tested, unless that number is 0.

**Test.** `RuleTestsTest.anEntitysPathMatchesWithItsShardAndWithout`, seen failing, and `lab/finds/run rules-5`.
