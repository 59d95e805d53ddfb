# set-admin-reads-a-hashed-field: a hashed field left in the clear by another of its names

**Found by** a tester.

**How it showed.** Under `hash field card`, another set's `Pay(copy$default$2(): c)` put the number into reports.

**Cause.** Hashing went by a path's words, and a getter may have any name.

**Fix.** A path that is not hashed is unreadable if it reaches a hashed field by any name. [The decision](../../decisions/hashing-follows-the-stored-field.md) has the ways.

**Tests.** `HashedValuesTest`, `ScalaApplicationTest.noFieldOrMethodGivesAHashedValue`, and `lab/finds/run set-admin-reads-a-hashed-field`.
