# A growing clock error made sequence rules pass over events (record-1)

**Found by** the examination of the core, record-1.

**How it showed.** An unrelated JVM joined over a slow link. `when Book then Pay must be followed by Release` reported 26 of 1,526 correct flows.

**Cause.** A trigger that ends a sequence waits out the clocks' error. When the error grew, a trigger that was open already waited again. That visit still marked its key's new events as seen, and an open trigger looks only at new ones.

**Fix.** Only a trigger that has never been judged waits. The other ways to pass over an open trigger either end it, or make it begin afresh.

**Tests.** `SequenceTest`, seen failing, and `lab/finds/run record-1`. The test's first form passed without the fix: the event must come after the error has grown.

**Cost.** None.
