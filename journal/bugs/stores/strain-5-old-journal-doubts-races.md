# One old recovery left a concurrency rule unchecked for good (strain-5)

**Found by** the examination of the verdicts under strain (strain-5). The [second attempt at K5](K5-writer-with-no-agent.md) caused it.

**How it showed.** An application was first monitored on an old journal. Under a concurrency clause that `until` closes, 20 of 20 flows that began 25 s after the one recovery were under a gap.

**Cause.** An open window looked for a writer with no agent as far back as the clause reaches, which here is the whole run. A closed one already stopped at the history's start.

**Fix.** Both take the same start.

**Tests.** `UnmonitoredWriterTest.itMayHaveRacedOnlyInAHistoryThatBeganWhileItWasAtWork`, seen failing, and `lab/finds/run strain-5`.
