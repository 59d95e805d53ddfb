# disk-3: an archive's damaged copies still count as copies

**Found by** a check of full and damaged disks on real monitors.

**How it showed.** One monitor's volumes were cut to nothing while it was down. Over a minute after the cluster was steady, two others stopped. 5 of 28 violations were reported and the rest were expired, in 2 runs of 2. With its whole archive deleted instead, all 28 were. That breaks the promises that a damaged disk catches up, and that each slice has three copies.

**Cause,** read from the code. `Archive`'s constructor trusts a merged catalog without a look at its volumes, so `ArchiveRepair.count` counts their slices. A failed read does not take a slice out of the holdings either (`OldSlices.answer`).

**It is open.** `lab/finds/disk/disk-3-damaged-copies-count.py` shows it.
