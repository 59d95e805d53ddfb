# A renamed thread kept its name (user-3)

**How it showed.** A test's report named the suite that had run first, since ScalaTest renames its one thread for each suite.

**Cause.** A thread's strand took its stand-in actor, and so its name, at its first record.

**Fix.** Before each record the strand takes the stand-in of the thread's present name. It stays one strand, since the engine knows a strand by its links and not by its actor.
A new strand for each name was the other option. But `through` passes only the strands of its two events, so a thread that is renamed twice would have been reported against itself.

**Tests.** `renamedThread` in `OrderIT`; `lab/finds/run user-3 one-thread-through`.
