# A refused agent hid a race

**Found by** a tester of 0.8.0.

**How it showed.** A job with an older agent was refused. Two releases that were concurrent with its acks, 10 s before it and 25 s after, had neither a report nor a gap. Each monitor also stated a gap of its own.

**Cause.** The gap covered the calls and 5 s on each side, whatever the rules' windows.

**Fix.** The ledger keeps the time of the refusals, states one gap for it, and treats it as an outage for races, ends of history and crossings. See [what a trial must know](../../decisions/what-a-trial-must-know.md).

**Test.** `UnheardTimeTest.anAgentThatManyMonitorsRefuseIsOneGapAndOneUnheardTime`, and the find of this name.
