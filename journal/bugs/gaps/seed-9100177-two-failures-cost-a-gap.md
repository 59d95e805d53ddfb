# Seed 9100177: two failures cost a gap (no longer seen)

**Found by** 200 new seeds of the simulation, run after the fix of [shift-7](../membership/shift-7-takeover-through-an-outage.md). The other 199 passed.

**How it shows.** Two monitors are slow for a moment. Five seconds later one of them is killed, the other is paused for 1.5 s, and the wall clocks are stepped.
The leader then states `checking fell over 8 s behind` for 1.5 s of time, though two failures should cost no gap.

**Cause.** Not traced, and no fix was tried. The seed fails in the same way without the fixes of shift-7 and K4-restored.

**Since then** the seed passes, at 4267649b and later. Which change did that was not sought, and any change of timing gives a seed another run.
So the kill and the pause were also tried directly, 0 to 3 s apart, with the leader as either victim or as neither. None of those ten runs had a gap, and `checkedThrough` was at most 3.8 s old.
They lack the seed's earlier slowness and its stepped clocks.

**Tests.** `lab/finds/run seed-9100177`, and `TwoFailuresTest`, which has three of the ten and was never seen to fail.
