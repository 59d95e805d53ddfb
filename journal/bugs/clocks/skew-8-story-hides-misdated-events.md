# A story hides the events of a wrong clock (skew-8)

**Found by** runs of random clock faults under load, whose stories were compared with the application's logs.

**How it showed.** A machine was frozen for 3 s, and then received a release. The key's story had no event, and its only loss began 3 s before the release and did not cover it, in 2 of 2 runs.
With a clock that ran on, the script passed. In the random runs such losses were 0.1 s long, beside `clock-wrong` gaps of many seconds.

**Cause.** Inferred from the stories. One has a loss only for the slice in which a misdated record is filed, and not for the time of the node's `clock-wrong` gap.

**Fix.** That of [api-6](../gaps/api-6-story-hides-unheard-time.md), at its cost: every stored gap of missing records is a loss.

**Test.** `StoryTest.aStoredGapOfMissingRecordsIsALoss`; `lab/finds/run skew-8`.
