# dialect-2c: a behavior in a `@specialized` class missed its kind

**Found by** trying a lead about specialized message classes on real processes. That guess was wrong: messages, classic actors and `AbstractBehavior`s were all matched rightly.

**How it showed.** Where a specialized class or trait wrote a behavior as a function, rules on that kind missed 30 violations of 30, with no gap.

**Cause.** Scala copies such a method into a subtype such as `Total$mcJ$sp`, and `Authors.host` took that for the class in which the function is written.

**Fix.** Such a copy stands for the supertype that it was made from.

**Cost.** None was measured. It is worked out once for each class.

**Tests.** `KindsIT.eachWayToMakeABuyerGivesThatKindAndHidesItsId`, and `lab/finds/run dialect-2c`.
