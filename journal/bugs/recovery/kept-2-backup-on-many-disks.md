# kept-2: a backup on three or more disks passed for a restart

**Found by** reading the [fix of operator-1](operator-1-restore.md), and then shown on real monitors.

**How it showed.** One backup was put on all five monitors. They went on by themselves in the old lineage, so node ids and rule versions were given out again, and checkpoints and archives of the lost history stayed in use.

**Cause.** Each of the five took its copy for its own disk, and nothing in `ledger/` can say otherwise.

**Fix.** The data folder keeps a second `AppliedMark` outside `ledger/`, under the monitor's name, and `ledger/paired` says that there is one. If that mark is missing or further on, the folder was put back.
It then counts as a damaged disk until it has caught up, so three of them wait for `monitors recover`, which begins a lineage. The name also gives away another monitor's whole data folder.

**Not chosen.** A file's inode would also tell a copy, but some file systems change it at each mount, and a healthy cluster would then wait.

**What cannot be told.** Whole data folders that each go back to their own snapshot are, byte for byte, what an outage from that moment would have left.

**Tests.** `SetBackTest` and `lab/finds/run kept-2`.

**Cost.** One unsynced write with each mark. Moving only `ledger/` on three monitors at once now needs `monitors recover`.
