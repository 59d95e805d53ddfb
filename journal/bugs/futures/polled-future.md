# A future that was polled until it was done ordered nothing (polled-future)

**Found by** a tester, from public bug reports.

**How it showed.** An actor waited for `isDone()` and went on. All 8 correct flows were reported as races, and paged.

**Cause.** The contract said that a read which returns no result orders nothing, and no hook saw a look.

**Fix.** The contract now says that a look which finds a future done is a wait (`Looks`). That covers `isDone`, `isCompleted`, `isCancelled`, `isCompletedExceptionally`,
`isCompletedNormally`, `isCompletedAbnormally` and `state` on the futures of the JDK, Scala, Guava, Kafka's producer and AsyncHttpClient, and `isAlive` and `getState` on a thread. It receives no reply, since it reads none.

| Option | Why not |
|---|---|
| Weave the application's calls | The find itself polls by `future::isDone`, which has no call to weave |
| Count every look, whoever takes it | Guava, the JDK's time-outs and the framework look to choose a path, and let nobody know. That would order by accident, and hide races |

So the hook is in the future's method, and it finds its caller on the stack. It does that only once it knows that the look would add a record.
Wrappers that pass a look on under the same name, and reflection, are passed over.

**Left.** Before JDK 17.0.8 `Thread.isAlive` is native, and cannot be hooked.

**Tests.** `LookScenes` in `LibrariesIT`, 17 of whose 18 scenes fail without the fix; `look` in `KafkaIT`; `play-polled` in `CallsIT`; `lab/finds/run polled-future`.
The older scenes polled in order to wait with no order. They now look through `Scene.isDone`, which stands for a library's own look, so each still tests only its own way to read.

**Cost.** A look that finds a future open costs one branch. The first in a step that finds it done costs a record and a short walk of the stack.
