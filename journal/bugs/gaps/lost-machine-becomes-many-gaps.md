# One lost machine became many gaps

**Found by** a tester of 0.8.0.

**How it showed.** After `nodes gone` and a restart of the monitors, one silence had 8 gaps, and about 50 under a backlog.

**Cause.** The roster forgot when the silence had begun, so each new engine named a gap after the first hole that it met.

**Fix.** A node that is gone keeps the start of its last silence, as one that was only late already did. Each monitor then states the same gap.

**Test.** The find of this name.
