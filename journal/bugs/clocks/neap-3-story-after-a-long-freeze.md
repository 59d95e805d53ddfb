# neap-3: a story omitted events just after a long freeze

**Found by** a recorded run, once. It then had no test for a release.

**How it was repeated.** A machine is frozen for 12 s with its monotonic clock, and receives releases as it wakes. In three of four runs with such freezes, 2 to 6 stories had neither their release nor a loss at its time.
A fourth run, in which the clock lost only a part of the time in one freeze, showed nothing. One more run misled us: it stepped the wall clock too, and with that the times that the script compared.

**Cause.** The first records after the freeze bear the time at which it began, and count as lost. [skew-8](skew-8-story-hides-misdated-events.md) made a story state that by the stored `clock-wrong` gap.
But after a freeze that is long enough to be a silence, the silence's gap stands for that time, and no other is stored. A story leaves silences to the log, which had all the batches. It missed only the slice in which a misdated record was filed.
No verdict was wrong: the silence's gap is then never called checked.

**Fix.** A story reads that loss from the batches' own headers, by the function that the linker uses.

**Tests.** `lab/finds/run neap-3`, and `StoryTest.soIsOneWhoseClockWasWrongAsItCameBackFromASilence`.
