# A `PersistentFSM`'s `andThen` was not caused by its events (and-then-skips-its-events)

**Found by** a tester, as a lead.

**How it showed.** After `goto(S) applying E`, what `andThen` sent was not caused by `persists E`. After `stay() applying (E, F)`, only `F` caused it.

**Cause.** The machine writes its events and its change of state with `persistAll`, and acts in the last handler. Each handler is caused by its own event alone.

**Fix.** In such an actor the last handler of a write is caused by all its events, as a typed actor's `thenRun` is.

**Test.** `goto` and `stay` in `WritesIT`, which failed without the fix.

**Cost.** A record for each further event that a rule names.
