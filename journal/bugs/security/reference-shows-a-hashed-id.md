# reference-shows-a-hashed-id: a rule could read a hashed actor's id through a reference

**Found by** a search for the mistake of [set-admin-reads-a-hashed-field](set-admin-reads-a-hashed-field.md) elsewhere.

**How it showed.** Under `hash actor Customer`, `show replyTo.path.name` gave a customer's id in the clear. So did an entity's reference, and a `PersistenceId`.

**Cause.** Only the id that the agent itself sends was hashed.

**Fix.** While any kind is hashed, a path that is not hashed cannot enter an actor's path, cell or persistence id, nor read such a field of the framework's other classes. A reference does not say of which kind its actor is, so this holds for all of them, as it does for the paths that the agent sends.

**Tests.** `HashedValuesTest.noFieldOrMethodOfTheFrameworkGivesAHashedId`.
