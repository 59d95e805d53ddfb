# page-and-command-name-other-parts: the page and the command gave one incident two ids

**Found by** `web/test/agree.test.js`, on crowded cores.

**How it showed.** For two minutes Coverage linked to one gap where `gaps` printed another.

**Cause.** We did not keep that run's gaps. By the code there are two ways. If an incident's first part is an overdue gap that was withdrawn, the page took a later part's id. If the first part is absent, it took the latest part and the command the earliest.

**Fix.** The page takes the id as the command does.

**Tests.** In `web/test/keeping.js`: "an incident has the command's id though its first part is withdrawn, or is deleted".
