# clients-2 and K3: counts that doubled, or went below zero

**Found by** the examination of the clients, clients-2. K3 is from the project's own journal, and the examination of faults under load reproduced it.

**How it showed.** A node was paused, late checking corrected the counts, and a monitor was killed within seconds. `status` then had 300 triggers,
354 held and -54 unchecked. Every monitor answered `/metrics` with 500 for good, since the library refuses a negative counter. In other takeovers,
77,850 triggers were counted as 77,944.

**Cause.** Owners sent additions, and an addition is right only if it is applied once. A late pass subtracted what the first pass had counted. The
checkpoint still held that sum, so the next owner subtracted it again. Two owners whose writes were in flight together both added the same stretch.

**Fix.** A pass's totals are part of its state, and its owner states totals. The ledger keeps each partition's last statement, and changes the
rule's counts by the difference. A replay, a second owner and a repeated late pass all say the same thing again, which changes nothing.

An [earlier entry](../order/wrong-answers-in-the-divided-engine.md#counts-through-a-takeover) had turned this design down for two reasons, and both have an answer.

| Objection | Answer |
|---|---|
| Every entry would carry 60 totals for each rule | An owner states only the rules whose numbers have changed, for its own partitions, as JSON arrays |
| A lost checkpoint would reset them | A total names the time at which its pass began. A pass that begins with no state adds to the earlier total. One that is restored from older state replaces both |

Prometheus needs numbers that never fall, and exact counts do fall. So the ledger also keeps a `Meter` for each rule's name, which takes only the gains.
A negative figure is left out of the page, and no longer fails it. A negative count in a ledger of format 2 is mended when it opens: the surplus is
taken from `held`. That is a guess, since `violated` can have doubled too, but it never claims more health than there was.

**Designs that lost, on paper.**

- Additions for each partition, which the ledger takes only if they start where the last one ended. An overlap cannot be split, so one side is lost.
- Additions for fixed windows of time. They are exact only if a replay files each count under the same time, and a key that waits does not.
- Fencing the old owner first. It needs a round trip in each takeover, and two monitors may rightly judge one partition for a while.
- The highest value so far as the counter. After a late check, `ManyUnchecked` would be blind until the old peak was passed.

**Cost.** The ledger's format is 3 and the checkpoint's is 6. A write carries up to twelve numbers' rows for each rule where it carried one, and the ledger
reads and writes one more key for each partition in it. If a takeover repeats a late check, `status` shows those triggers as unchecked again until that
is done, and Prometheus counts them twice.

**Tests.** In `TakeoverTest`, `aLateCheckThatTheNextOwnerRepeatsCorrectsTheCountsOnce` (it gave -2 unchecked before) and
`twoOwnersWhoseWritesOverlapCountEachTriggerOnce`, both seen failing. `CountsTest`, `MetricsTest` and `lab/finds/run clients-2`.
