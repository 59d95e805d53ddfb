# Seed 9100177: two failures cost a gap (open)

**Found by** 200 new seeds of the simulation, run after the fix of [shift-7](shift-7-takeover-through-an-outage.md). The other 199 passed.

**How it shows.** Two monitors are slow for a moment. Five seconds later one of them is killed, the other is paused for 1.5 s, and the wall clocks are stepped.
The leader then states `checking fell over 8 s behind` for 1.5 s of time, though two failures should cost no gap.

**Cause.** Not traced, and no fix was tried. The seed fails in the same way without the fixes of shift-7 and K4-restored.

**Test.** `lab/finds/run seed-9100177`, which is expected to fail.
