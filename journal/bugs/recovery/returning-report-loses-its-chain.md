# A returning report lost its chain to a poorer one (returning-report-loses-its-chain)

**Found by** a tester's record of requests.

**How it showed.** After a recovery, the late pass found 39 violations again from one JVM's spool, each with a chain of one event. A lost monitor then returned with the complete chains of 12, and all 39 stayed at one.

**Cause.** A report that is stored already only gains late matches, so whichever was stored first won.

**Fix.** A returning report that was acknowledged earlier takes the stored one's place, unless only that one is complete. It gains that one's late matches.

**Cost.** A reader sees such a report change once more than by growing.

**Tests.** `lab/finds/run returning-report-loses-its-chain`, and `QuietReportsTest.aChainThatReturnsReplacesThePoorerOneThatWasFoundSince`.
