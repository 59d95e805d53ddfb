# After a takeover, triggers beside a lost node were called checked (chaos-1)

**Found by** the test of the whole cluster under faults.

**How it showed.** A machine was lost, and a monitor was killed 7 s later. Of 100 violations that nobody could see, 14 to 23 had a story that said `held`.

**Cause.** Unchecked triggers were counted only while no late pass was due, and only in memory. The next owner read that count as 0.

**Fix.** Each pass counts all that it leaves unchecked, and the count goes into checkpoints and copies with the rows. While a silent node is awaited, a takeover calls no trigger's gap checked.

**Test.** The simulation's `CheckedLateTest.aTakeoverDoesNotCallTheTriggersBesideALostNodeChecked`, seen failing.

**Cost.** Checkpoint format 15, which adds at most 256 pairs of numbers for each rule. Format 14 is still read.
