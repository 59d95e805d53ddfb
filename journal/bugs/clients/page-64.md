# page-64: dates, long ids and backticks

**Found by** a tester, in Chromium.

**How it showed.** Dates in Changes took three lines and did not say UTC. Long ids in a diagram's heads were all cut to one prefix. Proposals showed raw backticks.

**Cause.** Plain text was used for each.

**Fix.** Dates do not wrap, a long id loses its middle, and patterns are set as code.

**Tests.** Those of page-60, page-61 and page-63.
