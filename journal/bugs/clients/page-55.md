# page-55: Cluster looked healthy when it was not

**Found by** a tester, in Chromium.

**How it showed.** A monitor that was catching up had a green badge. With all dead, the dimmed table still said "checking".

**Cause.** The colour followed only the vote, and nothing took a state back.

**Fix.** Only "checking" and "standing by" are green. Without contact, monitors and live nodes are "unknown".

**Tests.** In `web/test/keeping.js`: "only a monitor that is checking looks well, and none does without contact".
