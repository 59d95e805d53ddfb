# A withdrawal changed what a position of the feed held (withdrawal-rewrites-a-position)

**Found by** a run of Weir, which saw ten times that one position had two contents.

**Cause.** [The end of a withdrawn gap](feed-never-ends-a-withdrawn-gap.md) took the place of the closed gap. So a reader who had seen it closed never learnt that it covers no time, and another reader got other contents there.

**Fix.** From format 15 a withdrawal has a position of its own.

**Cost.** A webhook may get such a gap three times: open, closed and withdrawn.

**Test.** `FeedTest.aReaderWhoHadAGapOpenGetsItsEndAfterItIsWithdrawn` also has such a reader, and failed without the fix.
