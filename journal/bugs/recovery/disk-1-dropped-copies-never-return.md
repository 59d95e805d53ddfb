# disk-1: copies that an archive gave up for room are never made again

**Found by** a check of full and damaged disks on real monitors.

**How it showed.** Another file left 250 MB free on one monitor's disk for 15 s, and that monitor dropped its whole archive. That happened to three of five in turn, each once the cluster was steady, and none stopped. 5 of 28 violations were reported and the rest were expired, in 2 runs of 2. With 400 MB left, all 28 were. That breaks the promise that missing copies are made again.

**Cause,** read from the code. `OldSlices.store` drops volumes when `DiskArchive.append` finds no room, and tells nobody. `ArchiveRepair.tick` counts old slices only at a start, or when a monitor is first heard or removed.

**It is open.** `lab/finds/disk/disk-1-dropped-copies-never-return.py` shows it.
