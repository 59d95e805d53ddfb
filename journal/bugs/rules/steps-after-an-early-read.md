# Steps after an early read

Seed 140030047841 of the property test gave a false report of `must not cause ... within 0 steps`.
The trigger was a `persists`. A query read the event 164 ms before its actor heard that it was stored,
and the read led to step 1 of another actor. That step closed the window, so its message was allowed.

A `persists` has the time of its confirmation. `StepWindow` took every step with an earlier time for one
that began before the trigger, and so did not count it. The same error could let a late event satisfy a `must`.

The count now starts earlier by `readEarlyBy`, as the search for matches already did. While that is not zero,
two short cuts are off: the one that compares record numbers on one node, and the hint
`OLDER_STEPS_NOT_AFTER_PARENT`. A search decides instead. Other triggers are judged as before.

The first guess was the new witnesses for windows of steps. The fix needed no change to how they are made.
`StepsAfterEarlyReadTest` has the seed.
