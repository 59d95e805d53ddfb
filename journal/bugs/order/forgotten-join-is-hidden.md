# A fiber that nobody joined hid its race (forgotten-join-is-hidden)

**Found by** a tester of [the fix for ended children](wait-for-children-forgets-the-ended.md), which had caused it.

**How it showed.** A ZIO fiber forked an ask and never joined it. If the answer happened to come before the parent's or the scope's end, the release after that end was held: 40 misses in 40 flows.

**Cause.** Those ends took the whole past of each child that had ended. But they would have interrupted a slower child, and the answer would then have raced with the release.

**Fix.** Such an end takes only each child's `Deeds`: its past up to its first wait that could have been interrupted, or as of anything later that could not be, such as a finalizer's send or wait.

At first every send counted. But a send carries all that came before it, so a child that told an auditor after its answer hid the race again (forgotten-join-with-a-send-is-hidden).
That send is itself only made if the child is quick, so it is now left out, as it was in 0.8.0.

| Option | Why not |
|---|---|
| Take nothing, as before | What a child has sent, or its finalizer has waited for, is then a false report whenever the child ends early |
| An unknown past | It gives up both verdicts |

An answer that is back before ZIO has suspended the fiber is read at once. That counts as interruptible too, if ZIO is the reader: without it, the find still missed one flow in 40.
`fromCompletionStage` makes that read where it cannot be interrupted, so a stage that is complete before it is asked for stays ordered.

A finalizer that sends still orders the answers before it, and so does an explicit `interrupt`. [ZIO 2.0's parents](old-zio-joins-its-children.md), [a very quick scoped child](quick-child-of-a-scope-is-joined.md) and [cats-effect](cancelling-supervisor-joins-the-ended.md) were mended later.

The tester's fifth flow used `IO.fromFuture` under `Supervisor(await = false)`. That wait cannot be cancelled, so the supervisor's end does wait for the answer.
The find now has that flow with a quick and a slow answer, and both must hold.

**Tests.** `zio-forgottenJoin-*` in `LibrariesIT.waitsAreNeverRaces`; `lab/finds/run forgotten-join-is-hidden forgotten-join-with-a-send-is-hidden`.

**Cost.** Two small objects for each fiber of ZIO.
