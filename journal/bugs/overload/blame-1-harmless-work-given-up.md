# blame-1, blame-3: harmless work was given up after two kills

**Found by** the test of [the fix for runaway work](runaway-one-input-stops-three.md), which caused it.

**How it showed.** On heaps of 256 MB, two monitors were killed or paused while each linked a slice of 200 large messages. The third gave it up, and two violations were never reported.
Stopping two monitors during a harmless story had it refused for an hour. And a planted story that was asked of two monitors at once killed four.

**Cause.** Work within its budgets was warned of: young garbage counted as a filling heap, and a second of processor time counted after its monitor's death.
A clean stop took no warning back. Each teller asked itself first, so two tellers put four monitors at risk.

**Fix.** Only the old generation counts. A warning takes 40% of the free heap and 30% of the whole, and is taken back if that proves to be garbage, or at a clean stop.
Slowness counts only while its monitor is heard. All tellers ask the voters in one order.

**What went wrong.** With the higher threshold a doubling array killed three monitors again. We blamed the threshold, and lowered it from 50% in vain.
A small program then showed that such an array takes 50 MB before the lookout first sees it. Work is now measured from the look before.

**Cost.** An input that finds under 30% of the heap free gives no warning.

**Tests.** `DeadlyInputTest.twoThatAreMerelyKilledAtTheSameWorkCostNoGap` now has heavy work. The finds' scripts strike when they see warnings, or else at a fixed time.
The clean stop and the two tellers have no test.

**What is left** (blame-heavy; [one pool](../../decisions/one-heap-pool.md#harmless-work-that-looks-deadly) has since fixed it for slices). Harmless work that passes the threshold is still given up if two monitors are killed in it. Up to the kills, such a run is the same as one in which the work fills both heaps.
A third try would tell them apart, and would cost the majority in the second case.
