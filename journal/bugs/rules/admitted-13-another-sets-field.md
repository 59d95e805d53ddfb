# admitted-13: another set's rule changed what a name meant

**Found by** the test of the stated limits, admitted-13.

**How it showed.** The default set's `Done` was in doubt between Pekko's and the application's, and under a gap. Another set added `Done(k: k)`. The default set then had 10 false reports and 10 silent misses.

**Cause.** The agent took a field that Pekko's class lacks as proof that the name means the application's. It has only the merged plan, so one pattern's field decided for every pattern of every set.

**Fix.** The agent leaves the name in doubt. The monitors know each pattern, and `Route.fits` rules the framework's class out only for one that itself reads such a field.

**Considered and dropped.** Deciding for each set would need sets in the plan, and one rule could still change another of its own set.

**Cost.** A bare name that only another pattern's field had settled now gives a gap.

**Test.** `NamesIT.aFieldThatOnePatternReadsDoesNotSettleItForAll`, which used to demand the opposite, and `RouteTest.aFieldThatTheFrameworksClassLacksSettlesItsOwnPatternOnly`, and `lab/finds/run admitted-13`.
