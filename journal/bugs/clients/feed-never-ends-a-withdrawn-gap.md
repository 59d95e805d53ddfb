# feed-never-ends-a-withdrawn-gap: a reader of the feed held a withdrawn gap as open for good

**Found by** a tester.

**How it showed.** A gap for a class that came later was closed, and a second later deleted with its place in the feed.

**Cause.** The deletion waited only for webhooks, whose places the ledger knows.

**Fix.** The feed keeps the gap's end at its place, covering no time. No list, total or search has it, and a page that starts at 0 leaves it out, so a cluster whose services start apart still ends with no gap.

**Cost.** The latest 10,000 such ends are kept, in format 14.

**Tests.** `FeedTest.aReaderWhoHadAGapOpenGetsItsEndAfterItIsWithdrawn`, and `lab/finds/run feed-never-ends-a-withdrawn-gap`.
