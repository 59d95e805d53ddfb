# A failed try to complete a future ordered nothing (failed-try-is-no-look)

**Found by** a tester, as a lead.

**How it showed.** `if (!promise.trySuccess(x)) release()` was reported, though it releases only after whoever completed the promise.

**Cause.** Such a try finds the future done, as `isDone` does, but only the looks had hooks.

**Fix.** A failed `trySuccess`, `tryFailure`, `tryComplete`, `complete`, `completeExceptionally` or `cancel` is a look, if the next instruction tests or stores its answer. `HeededTries` marks those calls in unlisted code.

| Option | Why not |
|---|---|
| A hook on the future, as for `isDone` | Most callers ignore the answer, as a time-out does. Each loser would follow its winner, which hides races |
| A walk of the stack after a failure | The frame's index is of the woven code, whose bytes are not kept |

An answer that was only returned counted as ignored, since Scala's callbacks return whatever comes last, and Guava's `set` was not marked. [Both were mended later](failed-try-is-no-wait.md).

**Tests.** `look-tooLate-*` in `LibrariesIT`, which failed without the fix.

**Cost.** One more pass over the constants of each unlisted class as it loads, and a static call at each such place. Neither was timed.
