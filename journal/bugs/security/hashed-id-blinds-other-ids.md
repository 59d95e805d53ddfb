# hashed-id-blinds-other-ids: a hashed path made other fields of its last name unreadable

**Found by** a tester of the fix of [set-admin-reads-a-hashed-field](set-admin-reads-a-hashed-field.md).

**How it showed.** Under `hash field customer.id`, an `Option[OrderId]` was unreadable, since that value class has a field `id`. True reports became gaps.

**Cause.** Taking a value out of a value class was judged by the hashed path's last name alone. So were methods that `methods` allows. `bill.lines[].id` passed for `bill.id`, and a text `name` for `name.first`.

**Fix.** Each is judged by the steps that have led to it. A path to a collection now walks there itself, even if another path has listed it.

**Cost.** While anything is hashed, a path with several parts before its `[]` reads those parts once for each such path, and not once for all.

**Tests.** `HashedValuesTest.anotherFieldOfAHashedOnesLastNameIsStillRead`, `ScalaApplicationTest.aValueClassIsReadWhereNoHashedPathLeadsToIt`, and `lab/finds/run hashed-id-blinds-other-ids`.
