# A fiber that nobody joined hid its race (forgotten-join-is-hidden)

**Found by** a tester of [the fix for ended children](wait-for-children-forgets-the-ended.md), which had caused it.

**How it showed.** A ZIO fiber forked an ask and never joined it. If the answer happened to come before the parent's or the scope's end, the release after that end was held: 40 misses in 40 flows.

**Cause.** Those ends took the whole past of each child that had ended. But they would have interrupted a slower child, and the answer would then have raced with the release.

**Fix.** Such an end promises only that its children do nothing more. So it takes each one's past as of its last send, or its last wait that could not be interrupted (`Deeds`).
A child's own sends and its finalizers' waits are ordered in every timing, and stay so. An answer that it merely got is not.

| Option | Why not |
|---|---|
| Take nothing, as before | What a child has sent, or its finalizer has waited for, is then a false report whenever the child ends early |
| An unknown past | It gives up both verdicts |

An answer that is back before ZIO has suspended the fiber is read at once. That counts as interruptible too, if ZIO is the reader: without it, the find still missed one flow in 40.
`fromCompletionStage` makes that read where it cannot be interrupted, so a stage that is complete before it is asked for stays ordered.

A child that gets the answer and then sends something still orders that answer, as a join would. So does an explicit `interrupt`.

**cats-effect is unchanged.** The tester's fifth flow used `IO.fromFuture` under `Supervisor(await = false)`. That wait cannot be cancelled, so the supervisor's end does wait for the answer.
The find now has that flow with a quick and a slow answer, and both must hold. A cancelable wait there is still ordered if it happens to end first, as it is under `background`.

**Tests.** `zio-forgottenJoin-*` in `LibrariesIT.waitsAreNeverRaces`; `lab/finds/run forgotten-join-is-hidden`.

**Cost.** Two small objects for each fiber of ZIO.
