# `applies to` counted another service's steps

**Found by** a tester of 0.8.0.

**How it showed.** The docks' truck confirmed in its first step. Billing's actor of the same class and name took three steps first, and 8 of 8 flows were reported.

**Cause.** Steps were found by kind and id alone.

**Fix.** `Steps` leaves out those of other services, forwards and backwards. The short paths still count all, since they only ever show that an event came in time. The verifier had the same mistake, so the property test could not see it.

**Test.** `ScopedRulesTest.aNamesakeInAnotherServiceTakesNoStepOfTheWindow`, and the find of this name.
