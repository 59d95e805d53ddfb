# load-4: a monitor that started on a full disk exited

**Found by** the examination of the core, load-4.

**How it showed.** A monitor with no `spare` file and 1 MB free printed `No space left on device` and exited with 2. It stayed away after room was made.

**Cause.** A start unpacks 15 MB of RocksDB's native code into the data folder. That comes before the supervisor, which is what waits for room.

**Fix.** A start waits until 20 MB are free, and says so once. A ledger first gives up its spare file and its old copy of that code.
A monitor with no ledger waits before it makes any folder, since on most file systems that takes room too.

**A design that lost, on paper.** Trying the start again after any failure on a full disk would hide a taken port or a second monitor on the folder.

**Cost.** A monitor that waits has no port open, so the reason is only in its log.

**Tests.** `lab/finds/run load-4`, seen failing, on tmpfs. `DiskTest` covers the wait itself.
