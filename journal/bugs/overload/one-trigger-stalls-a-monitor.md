# judge-4: three messages stalled four monitors

**Found by** the test of the core's verdicts.

**How it showed.** A `when` sequence compared the elements of two collections by a condition. Three messages with 1,000 elements each stopped their key's
monitor, and each next one that got the key. A trivial rule lost 152 of its 500 reports.

**Cause.** For each of the trigger's elements and each earlier element, `Trials.extend` tried all of the trigger's elements again: a billion steps for one pair of
messages. The budgets counted events and not elements, and were looked at only between triggers.

**Fix.** `extend` carries the trigger's own element, so a pair takes a million steps, and is decided. Each element that is tried is charged, by the size of its
pattern's condition. `TriggerBudget` ends a try that has done too much, or holds too many sets of values or chains, and that trigger gets a gap. `ElementWork` bounds
what all such triggers take of one turn. [The design](../../decisions/bounded-work.md) has the limits.

**Cost.** A trigger that pairs over about 16 million elements is unchecked, where it was decided after a stall: one of 30 million took 4.3 s. So is one with over
60,000 sets of values: one with 160,000 took 8.5 s. Both figures are whole tests, on shared cores.

**Tests.** `LargeTriggerTest`, of which three were seen failing. Four times the elements took 64 times the allocation. `lab/finds/run judge-4`.
