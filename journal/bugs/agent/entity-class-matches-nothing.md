# entity-class-matches-nothing: a rule that names an entity by its class matches nothing, with no gap

**Found by** a tester. **It is open.**

**How it shows.** `object Wallet` is sharded as `"wallets"`, and a rule says `Wallet sends`. All 10 correct flows are reported, the negated rule misses all 10, and `--classpath` accepts both.

**Cause.** An entity's kind is its entity type, so the rule is mistaken. But a name counts as known once a class path has a class of that name.

These ways were weighed, and none was built.

| Way | Why not yet |
|---|---|
| An entity also has its class as a kind | One class may serve the types `Account` and `Savings`, so a rule on `Account` that is right today would match both. A hashed kind could also leave in the clear before the class is known |
| The same, or a gap, unless this JVM has an entity type of that name | Another service may have it. That is a guess from a name |
| The name is unknown again once an entity of that class is seen, until an actor of that kind is | This is sound. But names only ever become known, so it needs a new notice that travels with the records, and a change to the ledger's list |

**Test.** `lab/finds/run entity-class-matches-nothing`, which is marked `open`.
