# oneof-shows-a-hashed-member: the name of a `oneof` showed its hashed member

**Found by** a review of the code, and then a tester.

**How it showed.** With `oneof means { string card; ... }` and `hash field card`, `show means` gave the number.

**Cause.** The schema has no such field, so the agent read the generated `means_`, which holds whichever member is set.

**Fix.** A stored field bears the name of each getter that returns it, so `means_` is `card` too. See [the decision](../../decisions/hashing-follows-the-stored-field.md). `means_case` and the other members are read as before. If the `oneof` itself is hashed, its members are unreadable; the first fix had missed that.

**Tests.** `HashedValuesTest`, and `lab/finds/run oneof-shows-a-hashed-member`.
