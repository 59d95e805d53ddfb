# brogue-1: entity factory is a root

**Found by** the test of the framework's starts. **Open**, with no fix finished.

**How it showed.** What a typed entity's factory sends outside `Behaviors.setup` comes after nothing. That gives false reports and misses.

**Cause, from the code.** The factory runs in a frame with no past. `Spawns.takeRequest` has the stamp that it needs.

**Test.** `lab/finds/run brogue-1`, expected to fail.
