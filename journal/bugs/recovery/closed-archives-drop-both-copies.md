# Two closed archives can drop both copies of a slice (open)

**Found by** the work on [patching a database](../../decisions/patching-a-database.md), by reading.

**How it shows.** With `--archive-copies 2`, two monitors each lack a working ledger and the room for one. Each drops its oldest volumes, and the slices that only those two held are gone. Stories and old events of that time are then missing.

**Cause.** An archive opens only once its monitor has the ledger. Until then it can neither count its copies nor hand them over.

These ways were weighed, and none was built.

| Way | Why not |
|---|---|
| With two copies, a closed archive drops nothing | Two voters would stay out until a person makes room, so one more fault would stop all reports. An upgrade on full disks would never serve |
| The two take turns | The second still cannot hand over what the first has dropped, so it drops the same |
| Each drops another part of its time | Volumes begin and end at different times on each monitor, so the parts overlap. It would also leave holes in the middle |
| Serve copies with no ledger | This is sound. But monitors accept each other by the ledger's lineage and members, so it needs a second way in |

**Test.** `DiskArchiveTest.twoThatAreNotOpenLeaveOneCopyBetweenThem` is expected to fail.
