# Coverage said that no trigger was left after a skip

**Found by** a tester of 0.8.0.

**How it showed.** `left` counted 0 from 1970 on, where 340 triggers were never checked.

**Cause.** A skip marked the counts, but not the times of unchecked triggers.

**Fix.** `left` now begins after the last time that the pass has skipped, which is read from the pass's losses and so is no further book. The find still failed once after that, with 16 counted of 26. We did not catch that run's gaps. By reading, a full log can also drop a slice's pieces with no skip, so `left` begins after such a hole too. Our first thought was `UncheckedTimes.beginAfter`. That would also have kept every earlier gap from being marked as checked late.

**Test.** `BooksTest`, and the find of this name.
