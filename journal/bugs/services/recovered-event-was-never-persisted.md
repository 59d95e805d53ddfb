# recovered-event-was-never-persisted: a write that timed out and was then recovered counted as not written

**Found by** a tester.

**How it showed.** The database stalled for longer than the journal's time-out, and then stored the event. The actor restarted, recovered it, and released. 8 of 8 flows were reported under `preceded by persists`, with no assumption.

**Cause.** A write that is given up has no `persists`. The monitors doubted it only if a query had read it.

**Fix.** `Recoveries` also asks which recoveries have reached its state, by the same links that order a recovery after a write. A verdict is unchecked if such a recovery may come before the trigger, or the write after it. A recovery that stops short of the write leaves the report standing.

The agent could instead record a `persists` as it replays the event. That would decide the verdict, but only where the same JVM recovers, and a callback that never ran would seem to have a confirmation. Declaring a loss at each failed write would have taken the true reports of a journal that is down.

**Tests.** `StoredWritesTest`, and `lab/finds/run recovered-event-was-never-persisted`.

**Cost.** Nothing while no write is open or given up.
