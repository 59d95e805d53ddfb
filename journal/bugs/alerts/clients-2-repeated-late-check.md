# clients-2 (rest): Prometheus counted a repeated late check twice

**Found by** a reading of the journal.

**How it showed.** When a takeover undid a late check of 3 triggers and repeated it, `verdicts_total` gained them again, as unchecked and as held.

**Cause.** A `Meter` took every gain and no fall.

**Fix.** From format 8 it remembers how many verdicts were undone, and the next gains make up for those first. A trigger that is decided late still counts under both verdicts, which is what that counter is defined to do. `status` shows it as unchecked until the repeat is done, which is true of the new owner.

**Test.** `CountsTest.aLateCheckThatATakeoverRepeatsIsMeteredOnce`, seen failing.
