# brogue-2: grown routee under through

**Found by** the test of the framework's starts. **Open**, with no fix finished.

**How it showed.** `through` finds no path to the start of a routee that `AdjustPoolSize` adds, and probably none to a daemon process. That gives false reports and misses.

**Cause, from the code.** The path runs through a strand of the pool's own actor, which `through` does not pass.

**Test.** `lab/finds/run brogue-2`, expected to fail.
