# `map --from` stopped at joins

**Found by** a tester of 0.8.0.

**How it showed.** Place caused 20 Ships by `rules try`, and none by the map.

**Cause.** It walked one line of causes.

**Fix.** It follows both at a join. If both lead to the message, the younger flow is the one, since it has only used what the older one left. A note says if 500 causes were not enough.

**Test.** `TrafficStudiesTest.aMapFromAMessageGoesOnWhereItsFlowJoinsAnOlderOne`.
