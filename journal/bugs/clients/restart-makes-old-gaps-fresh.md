# After a start, every stored gap counted as fresh (restart-makes-old-gaps-fresh)

**Found by** a tester of the limits. [The notices of gaps](../../decisions/gaps-pass-the-queue.md) had caused it.

**How it showed.** For 15 s after a start, each page of the feed for a reader who was behind loaded every gap. Four reads killed a monitor. With enough heap, readers got notices of old gaps.

**Cause.** The first mark of where the feed had ended was taken before the monitor had a ledger, and was 0. The gaps after a mark were also collected with no bound.

**Fix.** A monitor's first view of the ledger sets no mark. Gaps beyond the newest 199 are folded into one as they are read.

**Test.** `lab/finds/run restart-makes-old-gaps-fresh`.
