# One health check made every race under `through` a suspect (jolt-3, old-thread)

**Found by** `lab/check pekko-reference`, where 4 of 388 violations of a healthy run were only suspects, and then by a script in which one HTTP request took the reports from 40 of 40 to 0 of 60.

**Cause.** `through` passes the threads and callbacks of an event's own request. So for each thread's record that it refuses, the search asks whether that thread has read a request.
`Lineage` walked back to find out, and gave up on a slow thread after 32 records. Until some node had read a crossing the question was not asked, which is why one health check began it.
The doubt stood even if the refused record led nowhere. We first took this for a rare case of callbacks, and it is the usual one: `main` is such a thread.

| Option | Outcome |
|---|---|
| Say no if the search with no `through` says no | Not enough. A busy actor orders nearly all events that are 2 s apart, and `through` exists for just that case |
| Look the thread's reads up in the index | The read may be older than all that is kept, and there are archives only for long rules. A periodic task's set-up expires too |
| Flag only a thread's own strand | A timer's runs and a chain of callbacks have no record of that strand within reach |
| Flag the records that follow a read | Archived records have no flag, and would pass for ones that follow none. So would those of any new hook. That gives false reports |
| **Flag the records that are known to follow no read** | Chosen. It is a bit of the role, so a record costs no more. `SetUp` hands it on to continuations, and `Lineage` ends at the first flagged record |
| **If the answer is still unknown, search with every thread allowed** | Chosen too, for a thread that has read long ago. If that finds no path, it does not matter whose request the thread serves |

**A second bug, from reading.** `Lineage.isCutOnThreadOf` compared two records' `actor`, which for a thread differs in each batch. Two callbacks of one long request could so count as strangers, and give a false report. It now compares the threads' names.

**What is left.** A real path along a thread that has read a crossing over 10 s and 32 records earlier is still unknown.

**Tests.** `OwnRequestsTest`, `lab/finds/run jolt-3` (60 of 60) and `lab/check pekko-reference`.
