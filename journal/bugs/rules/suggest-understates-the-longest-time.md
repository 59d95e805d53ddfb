# `suggest` understated the longest time

**Found by** a tester of 0.8.0.

**How it showed.** It said "at most 67 ms apart" where one flow took 3 s.

**Cause.** The time came only from the first half of the mined flows.

**Fix.** It is measured over all the flows that were read, and the sentence says so.

**Test.** `TrafficStudiesTest.theLongestTimeIsOfAllTheFlowsThatWereRead`.
