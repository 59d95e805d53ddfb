# A join that is not followed has an unknown past

**The problem.** A `zip` of two sources keeps the first result in a field, and goes on in the thread of the second. The agent saw only the second.
So a release that followed its ack through such a join was a false report, and under `must not` a silent miss. That held for RxJava 1 to 3, Mutiny, Vert.x's futures, Monix,
cats-effect 2, ZIO 1, and Reactor's joins that have no hooks of their own. A coroutine's unknown past was dated at its resumption, so it missed a result that came while the coroutine ran.

**The decision.** Every join must pass its first result through shared state. So the weaver marks, in each class of those libraries, every use of an atomic variable, a volatile field, a lock, a latch or a queue (`SharedAccesses`).
A write leaves a `Visit` on the object: the turn, its latest record, and the time. A reader that is not known to come after a visit has a doubt (`Doubts`).
If it sends or hands work on while it has one, it gets an unknown past, dated at the visit. So an event that came after the first source is still refuted.
No operator is named, and so no release can lack a hook.

| Option | Why not |
|---|---|
| An unknown past for whatever runs in these libraries, as for coroutines | Plain pipelines are rightly decided today. Every answer of a database driver that is built on Reactor would lose its reports |
| Hooks for each joining operator, as for Reactor's `zip` | They rest on the private code of hundreds of operators in eight libraries, and one that is forgotten is a wrong answer |
| Turn each visit into a real link | A write would need a record, and would settle a step that may yet stash. A shared sink would order all who feed it, and hide their races. Whether the first source also *causes* the result differs from operator to operator |

**What keeps plain pipelines decided.** Each of these was needed by a scene.

- An object's maker leaves no visit until it has recorded something more. Whoever has the object comes after its making, or got it by a way that is not seen.
- A reader knows its own turn, its actor's earlier steps, its set-up, its inputs, a periodic task's earlier run, and what a followed join has gathered.
- In the libraries that call their subscribers directly, a doubt ends with the method that returns nothing. Otherwise an actor that feeds a shared sink would itself have an unknown past.
  The libraries of fibers leave results for a loop further down the stack, so there a doubt lasts.
- `request` and `cancel` leave no visit. Demand has no cause in the framework's streams either.
- Schedulers, disposables and the counters that name threads and fibers are left out. They are shared by everybody and hold no result.

**Wrong guesses.**

- "A join uses an atomic or a lock." Mutiny's `combine` keeps its results in plain fields, and Reactor's `withLatestFrom` writes another class's volatile one. So in the reactive libraries every field of type `Object` or `Throwable` counts.
- "A join of cats-effect 2's fibers is a Scala promise, and so is followed." Nine of ten were false reports. Its trampoline runs the rest after the callback has ended, and a task that is in doubt counted as a thread, which did not follow even its own callbacks. It now does, and a trampoline's task carries its giver's visit.
- Any method named `tryAcquire` was taken for a blocking wait. Reactor's sinks have one, which gave each actor that fed a sink an unknown past.

**What it costs.** A correct flow whose order passes only through such a join is a gap, where it was a false report. The end of a Reactor `flatMap` over more than 32 sources from different turns, into `collectList` or `reduce`, has an unknown past beside its known one.

It also slows these libraries, and no other code. Nanoseconds an element inside an actor's step, for pipelines of 1,000 elements that do no work; the best of 12 rounds, in one JVM each, on three cores of a busy machine:

| Pipeline | No agent | First version | Now |
|---|---|---|---|
| Reactor: `range`, `map`, `filter` | 24, 29 | 22 | 45 |
| Reactor: `flatMap` | 228, 278 | 2,093 | 795 |
| RxJava 3: `flatMap` | 157, 149 | 1,529 | 847 |
| RxJava 3: `zip` | 66, 72 | 589 | 212 |

The first version made a list and read the clock for each new object, and kept the libraries' queues in a weak table. Now an object holds only its maker's shared visit until somebody else writes.

**What has no fix.** An arbitrary library can join through shared memory, and so can the application. Take two runs in which one task sends an ack and writes a field, and another later reads a field and sends a release.
In one run it is the same field and the release waited for it; in the other it is a counter of metrics. The messages and futures are the same, and the verdicts differ.
To weave every class in this way would tell them apart only by calling both unknown, and then a logger, a metric or a cache would put nearly every verdict under a gap.
So the list of libraries is stated, and the rest stays among [the assumptions](../../docs/promises.md#assumptions). So do the tasks of Netty's event loops, on which Vert.x's contexts run.

**Tests.** `JoinScenes` in `OrderIT`, 26 of whose claims fail without the weaving, and on older and newer releases in `agent/releases`; `lab/finds/run join-loses-its-first-source pipeline-with-no-join-is-unchecked`.
