# Weaving broke old and new releases of Guava (old-guava, guava-sequencer, guava-all)

**Found by** reading other releases of each hooked library. The tests had only the Guava that grpc-java brings.

| Release | What happened | Cause |
|---|---|---|
| 20.0 and older | `ClassFormatError`, and Pekko ended the JVM | A graft wrote `invokedynamic` into a class file of Java 6 |
| 33.7 and later | An `ExecutionSequencer` ran no task | A hook wrapped the task, which Guava now casts |
| 16.0.1, once it loaded | 10 false reports of 10 | `allAsList` counts in `Futures$CombinedFuture` there. Nothing noticed that the hooked class was not there |

**Fix.**

- The weaver raises a class file of Java 6 to Java 7, and refuses an older one, which has no stack map frames.
- No hook on Guava replaces anything. A listener's set-up lies in Guava's own entry for it, and a sequencer's in its task. The sequential executor uses the table of the JDK's pools.
  That took a hook that surrounds one instruction (`Hook.at`). The weaver moves the instruction into a private method, and hooks that as any other, so the advice is guarded as before.
- `Futures$CombinedFuture` is hooked too. A gap would have kept the promise, but for the whole node, and one load through a cache brings that class in.
- [A release that does not fit](../../decisions/weaving-breaks-nothing.md) loads unchanged, under a gap.

| Other option for listeners, not built | Why not |
|---|---|
| A table by the listener | One listener waits for many futures, as in `allAsList`, and the entry would keep a future alive that never completes |
| Keep the stand-in for the executor | Guava does not cast it today, as it did not cast the task until 33.7 |

**A wrong guess.** Before Guava 19 a future and its list of listeners are two objects. The list had no maker, so completing one's own future before a `stash` counted as a send, and the message was received twice. Only the run on 16.0.1 showed it.

**Tests.** `ReleasesIT` on 14.0.1, 16.0.1 and 33.8.0; `agent/releases guava`; `lab/finds/run old-guava guava-all guava-sequencer`.
