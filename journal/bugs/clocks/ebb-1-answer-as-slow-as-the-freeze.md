# An answer that is as slow as a freeze was long hides it (ebb-1)

**Found by** the test of the fixes to clocks.

**How it showed.** A node was frozen for 0.4 s with its clocks, and for half a second its monitor's answers took 0.425 s. That gave 20 false reports and 20 silent misses, with no gap, in 2 of 2 runs.

**Cause.** [tide-1](tide-1-slow-answer-hides-a-freeze.md)'s fix waits only after an answer that seems slow both ways. This one seems to have come back at once from a monitor that read the ping late.

**State.** Open. `lab/finds/run ebb-1` shows it. In `MeasuredClock.sample`, the upper bound alone should make an answer vague. But then a monitor that reads pings 50 ms late holds its nodes' batches back for up to 1.1 s, again and again. That needs the tests of overload, and was not tried.
