# A cancellation left out a fiber's blocking read (cancel-forgets-a-blocking-read)

**Found by** a tester of [the fix for running fibers](running-fiber-hides-a-forgotten-join.md), which had caused it. 24 of 24 correct flows were reported.

**Cause.** Reactor's `block`, `unsafeRunSync` and ZIO's `unsafe.run` were taken as the fiber's own waits, which can be interrupted. But it is the application's code that blocks, and a cancellation waits for it.

**Fix.** They are sure waits.

**Tests.** `*-blockedRead-*` in `LibrariesIT.waitsAreNeverRaces`, of which those with `runSync` failed without the fix, and the find.
