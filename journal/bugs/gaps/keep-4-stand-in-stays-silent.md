# keep-4: the node that tells of an unheard run can stay silent for good

**Found by** the test of backups, upgrades and spools, on real monitors.

**How it showed.** Six runs of a job reached no monitor. Six short runs with the same `spool` folder then did, and exited cleanly. Two of the first six were listed twice, once as exited and once as silent.

**Cause,** read from the code. When a finder exits, `UnheardRuns.end` drops a stand-in that has registered, with no goodbye. A stand-in leaves no file, so no other finder can end it.

**Fix.** The note holds the stand-in's token, so the next finder goes on as the same node, and the note stays until that node has ended. A finder that exits also finishes its stand-in, within the time that it has for closing.
Either half alone leaves a hole: a finder may be killed, or may be the last.

**Tests.** `DeadNodeSearchTest.aNoteIsToldByOneNodeThoughItsFirstFinderExits`, and `lab/finds/run keep-4`.

**Cost.** Such an exit can take a few round trips longer.
