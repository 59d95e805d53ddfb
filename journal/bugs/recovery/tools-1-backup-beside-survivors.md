# tools-1: a backup beside two older survivors gave false reports

**Found by** the examination of the operator's tools, as tools-1.

**How it showed.** Three disks were lost, and a backup was put on one. The cluster went on in the same lineage from the two monitors that had been down. A node that they had never heard of got its old id again,
and 470 correct flows were reported, with links between different flows.

**Cause.** The backup counted as a disk that had lost nothing, as in [kept-2](kept-2-backup-on-many-disks.md).

**Fix.** That of kept-2 was not enough: the script starts the empty monitor first, which left an empty mark outside, and the backup was not behind that. The mark now says that there is a store before the first one is
put in place, so any store beside an empty mark was put there. A backup of an earlier release has no `paired` file, and is known by a data folder that has neither `lock` nor `log/` yet.

**Tests.** `SetBackTest`, `RestoreTest` and `lab/finds/run tools-1`. **Cost.** One sync at each start and each copy.
