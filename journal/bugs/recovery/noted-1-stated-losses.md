# Seven stated losses, shown on real processes

**Found by** reading the manual's limits. `lab/finds/recovery/limits.py` shows each with one monitor. [Some have no fix](../../decisions/losses-with-no-fix.md).
feed-behind, all-rolled-back and all-empty are what is left of clients-10, kept-2 and operator-5.

| Id | How it shows |
|---|---|
| noted-6 | A JVM with no `spool` folder that never reaches a monitor is missed with no gap. [See its own file](noted-6-no-trace.md) |
| noted-23 | If `nodes gone` names a JVM that is only cut off, and it dies before it returns, its later violations have no gap. [It is fixed](../gaps/noted-23-wrongly-gone.md) |
| feed-behind | A reader that names no lineage skips a new cluster's reports if the monitors' wall clocks were behind at its start |
| noted-1 | What agents have spooled is not checked after a restore, and stays under its gap. [Fixed for the nodes of the backup](noted-1-spools-after-a-restore.md) |
| all-rolled-back | If most monitors' whole folders are rolled back together, they serve without the later reports, and ask nobody |
| all-empty | Monitors that all start before their volumes are mounted found a new, empty cluster |
| noted-5 | With no `spool` folder, a killed container's last records are lost |
