# A fiber's failed try to complete a promise ordered nothing (fibers-lost-try-is-no-wait)

**Found by** a tester of [the fix for futures](../futures/failed-try-is-no-look.md). ZIO's `Promise.succeed` and cats-effect's `Deferred.complete` that gave false, and a `raceAll` in which all failed, were reported in 30 of 30 correct flows. 0.8.0 has it too.

**Cause.** Neither try had a hook. `raceAll` counts its failures in a `Ref`, so only the last was seen.

**Fix.** The loser gets an unknown past, dated at the winner's completion, so that nothing later is in doubt. The failure of `raceAll` has an unknown past, as a latch has.

| Option | Why not |
|---|---|
| Follow the winner, as after a future's try | An effect's answer goes into `flatMap` or `*>`, so no instruction shows whether it is heeded. Each loser that ignores it would hide its races |
| Hook ZIO's unsafe view, where all tries end | `zipPar` completes its promise there from both sides, and would lose its known past |

**Tests.** `*-tooLate-*` and `zio-raceAllFails-*` in `LibrariesIT.waitsAreNeverRaces`, and the find.
