# edge-7 (rest): a monitor that caught up repeated a page

**Found by** a reading of the journal.

**How it showed.** With a monitor out of touch for 18 minutes, `promtool` had all three alerts on reports and suspects fire again at its return.

**Cause.** They took the largest `increase()` of any monitor.

**Fix.** They ask the monitors that have been in touch for the whole window, and all only if there is none. Leaving the others out always would lose a page after a restore.

**Test.** "a monitor that catches up repeats no page" in `alerts.test.yml`, seen failing. The next case guards the restore.
