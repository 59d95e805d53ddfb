# A pipeline's writes skip the frame while nothing has changed

**The problem.** [Marking a library's shared state](joins-through-shared-state.md) made Reactor's and RxJava's `flatMap` 3 to 5.5 times slower. The target is 1.3.
`bench/run agent-cost --case REACTOR_FLAT_MAP,RX_FLAT_MAP` now times them, inside an actor's step. Its profile had three parts:

| Share of RxJava's time | Was in |
|---|---|
| 22% | Finding the note of one of the JDK's atomics. Each look-up made a `WeakReference` as its key |
| 24% | Each write and each new object: finding the thread's frame twice, and then its turn and latest record, only to learn that nothing had changed |
| 6% | Finding the thread's frames at both ends of each method that returns nothing |

**The decision.** An object is noted with its maker's `Standstill`, which has the thread's id for as long as that thread's past is unchanged and it has no doubts.
A write to a method's own object then compares two numbers, and a read tests one class. The weaver passes `this` and its note, so the compiler knows the class.
Other objects' notes are found by their class word. Nothing less is recorded: each skipped call would have changed nothing.

A standstill ends whenever any other hook asks for the thread's frames, and where a hook goes on in a frame that it has kept: a push, a pop, a record, a new turn, a task's end.
That is far more often than needed, and costs one slow write each time, which finds the same standstill and holds it again. We chose it so that a new hook cannot forget to end one.

| Option | Why not |
|---|---|
| Check the frame at each write, with fewer loads | About twelve dependent loads remain, forty times an element |
| End it only at the thirteen places where a past can change | The next fix that adds a fourteenth would silently lose a doubt, which is a false report |
| One flag that says whether any thread of the JVM has a doubt | It would flatter the benchmark, and do nothing for an application that joins anything |
| Give the JDK's atomics a subclass with a note | The application can see an object's class, and serializes it |

## What each change gave

Nanoseconds an element, on two crowded cores. Each row is one or two JVMs, beside the row before it or one with no agent. Two JVMs of one build differ by 10%.

| After | RxJava | Reactor |
|---|---|---|
| No agent | 165 to 192 | 228 to 243 |
| Nothing | 817, 898 | 694, 903 |
| Look-ups with no weak reference. An element allocates 179 bytes in place of 523 | 868 | |
| Standstills, class words, and a table that keeps 64 entries at hand | 384 to 455 | 401 to 438 |
| Reads of other objects inlined | 389 to 464 | 392, 423 |
| A method's exit takes the standstill from its entry | 366, 402 | |

**Wrong guesses.** The weak references had a sixth of the samples, but removing them alone gained nothing that one run could show.
We thought that the woven methods had outgrown the compiler's limits for inlining. With limits three times as high, RxJava took 432 and 458, and Reactor 385 and 439.

## Pipelines that it was not tuned to

A scratch program had a `flatMap` outside actors, one behind `publishOn`, one over sources on two other threads, one whose subscriber sends each element to an actor, and a `zip`.
**The first version made the one behind `publishOn` slower than before.** Its task writes as its giver, so it had an equal standstill and not the same one. Each write took the slow way, and then held the standstill again.

| ns an element; crowded cores, one to three JVMs each | No agent | Before | First version | Standstills compared by value | And the task takes the object over |
|---|---|---|---|---|---|
| Behind `publishOn` | 490 | 959 to 1,340 | 1,617 to 1,639 | 739 to 933 | 750 to 773 |
| Outside actors | 236 | 512 | 349 | | |
| Sources on other threads | 2,763 | 3,678 to 4,689 | 4,358 | 2,795, 3,953 | |
| Each element is sent | 789 | 2,848 to 3,221 | 2,007 | 1,833, 1,977 | |
| RxJava's `zip` | 74 | 173 | 118 | | |

The first version also cost every other hook a test. `bench/mirror footprint --app accounts` counted 303 instructions and 4 cache lines of it for a message, of 12,000 and 800.
Now a standstill hides the thread's id from the comparison that each hook makes anyway, so they pay nothing.

## Tests

`StandstillTest` plays random steps, callbacks, sends and accesses on two threads, with standstills and without, and demands the same doubts and batches.
It catches all 21 faults that we put in on purpose. At first it missed three: its general run ended a standstill by the very call that one fault removed, and it never kept a frame across an access.

Every JVM of the agent's suites runs with `causeline.test.check-standstills`, under which each use of a standstill also looks at the frame, and a hook fails if they differ.
All classes of 24 jars of the woven libraries passed the JVM's verifier, but for 78 whose dependencies were missing.
`agent/releases 'reactor|joins|coroutines'` and `lab/finds/run join-loses-its-first-source pipeline-with-no-join-is-unchecked` pass.
