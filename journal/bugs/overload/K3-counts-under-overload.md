# K3: counts were off by a few under overload

**Found by** the project's own runs, as one to three triggers too many, with no record of the rule. While K11's script ran, `status` then showed -8 unchecked.

| Cause | Fix |
|---|---|
| A slow key's triggers are counted as unchecked at the time when they are flagged. Their report took that back at the earlier time when it was settled, so for a moment the count was below zero | Both changes go with the latest counts |
| A trigger that was forgotten for lack of room was never counted as unchecked. This was a lead of the examination of overload | It is counted when it is dropped |

The simulation's oracle now checks the counts after every write, and at the end that no rule has more triggers than the run had. The first check failed in 4 of 160 seeds and 2 of 8 bursts.
The second never failed, also before the fix, so no trigger was found that counts twice.

One rule of the reference load can show more triggers than the verifier does. `right-truck` has a sequence, and an event whose beginning lies in skipped time counts as an unchecked trigger,
though it may be none. [The manual](../../../docs/alerts.md) says so. In two runs of K11's load with the leader killed, the other 19 rules had exactly the verifier's triggers, and `right-truck` had 0 and 2 more.
That fits the first sighting, and is left as it is.

**Test.** `SimulationTest` and two cases of `RoomTest`, all seen failing. [clients-2](../alerts/clients-2-counts-as-totals.md) has the counts of a takeover.
