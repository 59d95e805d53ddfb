# keep-4: the node that tells of an unheard run can stay silent for good

**Found by** the test of backups, upgrades and spools, on real monitors.

**How it showed.** Six runs of a job reached no monitor. Six short runs with the same `spool` folder then did, and exited cleanly. Two of the first six were listed twice, once as exited and once as silent.

**Cause,** read from the code. When a finder exits, `UnheardRuns.end` drops a stand-in that has registered, with no goodbye. A stand-in leaves no file, so no other finder can end it.

**It is open.** `lab/finds/keep/keep-4-stand-in-stays-silent.py` shows it. It is a race, so the script has eight finders exit early.
