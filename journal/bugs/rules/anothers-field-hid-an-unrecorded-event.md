# Another rule's field took away the gap for an event that is never recorded (the rest of admitted-13)

**Found by** reading `UnrecordedEvents.spelling`, after the fix of admitted-13.

**How it showed,** in a unit test. With `Kill(shipment: s)` in any set, a bare `receives Kill` was also taken to mean the application's class. The framework's `Kill` then gave it no gap.

**Cause.** The agent has only the merged plan, and named one field that any pattern reads. The monitors applied that to every pattern.

**Fix.** The agent names each field that the framework's class lacks, and `Route.ownClassMeant` uses only the pattern's own.

**Cost.** An older agent names only the first such field. A pattern that reads only another gets a gap from it.

**Test.** `RouteTest.theSameHoldsWhereTheFrameworksClassIsNeverRecorded`, seen failing.
