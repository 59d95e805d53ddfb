# crash-loses-who-recovered: a crash could lose the record of `monitors init` or `recover`

**Found by** a tester, from the code.

**How it showed.** A ledger that was closed between the request and its first entry had no entry for it afterwards.

**Cause.** There is no ledger to write to at that time, so the entry waited in memory, and was dropped if its one write failed.

**Fix.** It waits in a synced file, which goes once the ledger has it.

**Cost.** If a monitor dies with such a file, and returns only after another recovery, the entry is there twice.

**Tests.** `AuditTest.whoFoundedAClusterIsRecordedThoughTheMonitorStopsAtOnce`.
