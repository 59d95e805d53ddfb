# entity-class-matches-nothing: a rule that names an entity by its class matched nothing, with no gap

**Found by** a tester.

**How it showed.** `object Wallet` is sharded as `"wallets"`, and a rule says `Wallet sends`. All 10 correct flows are reported, the negated rule misses all 10, and `--classpath` accepts both.

**Cause.** An entity's kind is its entity type, so the rule is mistaken. But a name counts as known once a class path has a class of that name.

**Fix.** The name is unknown again once an entity of that class has run, until an actor or an entity type has had that kind. The rule then has the gap that a misspelt name gets, whose reason says why.

That first seemed to need a new notice and a change to the ledger, since names only ever become known. But both facts only ever become true. So each is a further name that agents find, and travels as the others do (`KindNames`). No format changes, and 0.8.0's agents find neither.

| Other ways | Why not |
|---|---|
| An entity also has its class as a kind | One class may serve the types `Account` and `Savings`, so a rule on `Account` that is right today would match both. A hashed kind could also leave in the clear before the class is known |
| The same, or a gap, unless this JVM has an entity type of that name | Another service may have it. That is a guess from a name |

`--classpath` still accepts the rule, since an entity type can be computed.

**Tests.** `UnknownNamesTest`; `lab/finds/run entity-class-matches-nothing`.

**Cost.** Eight bytes for each kind and entity type in a node's repeated notice. If a class serves both entities and plain actors, its rules have a gap from the first such entity until the first such actor.
