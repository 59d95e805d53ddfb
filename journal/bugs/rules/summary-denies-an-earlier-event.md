# A summary denied an event that its chain had

**Found by** a tester of 0.8.0.

**How it showed.** It said "with no Pay before it", where a Close lay between.

**Cause.** `Summary` did not word `unless`. Nor did it word `distinct`.

**Fix.** It words both.

**Test.** `SummaryTest.itDeniesNoEventThatOnlyDidNotCount`.
