# cats-effect's cancelling ends hid a forgotten join (cancelling-supervisor-joins-the-ended)

**Found by** the author of [the fix for ZIO](forgotten-join-is-hidden.md). [The fix for ended children](wait-for-children-forgets-the-ended.md) had caused it for `Supervisor`, and 0.8.0 reported that race.

**How it showed.** A fiber under `Supervisor(await = false)` or `background` had a cancelable wait for an answer. If that came before the end, the release after the end was held.

**Cause.** The end took the whole past of a fiber that had ended, though it would have cancelled a slower one.

**Fix.** These fibers now have `Deeds` too, and their count of masks says whether a wait can be cancelled. A supervisor keeps both accounts, since one that awaits its fibers cancels them after a failure. `cancel` gives no result, so it takes only an ended fiber's deeds.

- A supervised fiber first waits for its maker's go-ahead. That brings nothing beyond its set-up, so it does not count as a wait. Otherwise none of its sends would be deeds.
- The first try missed `background`. It asks for the effect of `cancel` while the fiber lives, and that effect joins when it is run.
- A run that has let its fiber go must not save the deeds as it returns, since the next run may have begun.
- Trying the fix with ordinary code gave 30 false reports in 250 flows. A finalizer's ask inside `timeout` or `both` was lost, though cancelling the outer fiber would have waited for it. So a fiber's deeds now take in those of the children that it started before its first cancelable wait, and would cancel: the pairs of `racePair`, and in ZIO all its own.
- The same scenes showed that ZIO's `zipPar` and `foreachPar` still hid a forgotten join. They take their parts' results where they cannot be interrupted, which counted as a finalizer's wait. Now that adds only the parts' deeds, if those could have been interrupted.

A fiber that was still alive when it was cancelled [was joined whole](running-fiber-hides-a-forgotten-join.md), as in ZIO.

**Tests.** `cats-forgottenJoin-*` and `zio-forgottenJoin-*` in `LibrariesIT.waitsAreNeverRaces`; `lab/finds/run cancelling-supervisor-joins-the-ended`.

**Cost.** Two small objects for each fiber, and a second group for each supervisor.
