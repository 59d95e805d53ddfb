# The checks of an upgrade had come to ask for almost nothing

**Found by** a review of the tests that had been changed for 0.8.0.

**How it showed.** `lab/check upgrade` and `pekko-upgrade` had asked that 99% of the violations across an upgrade be reported, and then only that one was. `OldCheckpointsTest` had asked for reports of old open matches, and then for a gap.

**Cause.** 0.8.0 refuses earlier agents and doubts earlier checkpoints' rows, and no check had 0.8.0 itself as the old release.

**Fix.** Both checks have their earlier text again, and start from 0.8.0. `KeptCheckpointsTest` has the earlier assertions, on checkpoints and archives that 0.8.0 wrote. `lab/finds/run upgrade-keeps-everything` upgrades full disks under a running old agent, and looks for every report, gap, mute, story, open match and spool.

**Measured,** on four crowded cores, one run each: `lab/check upgrade` reported 2,351 of 2,363 violations, and the rest lay under gaps. The find passed with databases of 409 MB, 1.3 GB and 2.1 GB (`MB=2100`). With the last, the cluster served a minute after its start.

**A wrong turn.** The first fixture was written after a restart of the scene's engine, and 0.8.0 itself then told no story from its first five minutes. One written with no restart does. The cause of that was not traced.
