# load-4: a monitor that started on a full disk exited

**Found by** the examination of the core, load-4.

**How it showed.** A monitor with no `spare` file and 1 MB free printed `No space left on device` and exited with 2. It stayed away after room was made.

**Cause.** A start unpacks 15 MB of RocksDB's native code into the data folder. That comes before the supervisor, which is what waits for room.

**Fix.** A start waits until 20 MB are free, and says so once. A ledger first gives up its spare file and its old copy of that code.
A monitor with no ledger waits before it makes any folder, since on most file systems that takes room too.

**A design that lost, on paper.** Trying the start again after any failure on a full disk would hide a taken port or a second monitor on the folder.

**Later.** A monitor that waited had no port open, so the reason was only in its log. It now holds its API's port, and refuses each request with the reason. The other ports need the native code.
`status` asks the monitors that are listed as down, which costs it half a second if one is silent.

**Tests.** `lab/finds/run load-4`, seen failing, on tmpfs. `DiskTest` covers the wait itself.
