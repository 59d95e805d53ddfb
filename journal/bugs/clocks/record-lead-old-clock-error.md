# One slow node blurred every later history's end

**Found by** the examination of the core, as a lead from reading the code. It was not shown on real processes.

**How it showed.** A node stated a clock error of 400 ms once. A minute later, a concurrency trigger 300 ms before its history's end was unchecked, and so would any have been for the rest of the run.

**Cause.** A trigger allows for the worst error in the time that it looks back over. With no `within`, that was the whole run.

**Fix.** It is the time since the history's start, where that is known.

**Test.** `HistoryEndTest.aClocksErrorFromBeforeAHistoryDoesNotBlurItsEnd`, seen failing. Its first form passed without the fix, since an event is judged before a later end is known.

**Cost.** None. The worst error still delays `checkedThrough` and the freeing of events by up to a second, which changes no verdict.
