package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Pools;
import io.causeline.recorder.fields.StoredField;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@code Runnable.run} in a library that the agent has no hooks for. It may be the loop
 * of a pool, such as a servlet container's. A thread that comes back to it has then ended a task,
 * and its next one does not come after that.
 */
public final class TaskLoop {
  private static final AtomicInteger NUMBERS = new AtomicInteger();

  /** Stands for the threads of a pool that has had more than one. */
  private static final Object SEVERAL = new Object();

  /** By pool: the id of its only thread so far, or {@link #SEVERAL}. */
  private static final IdentityTable<Object> THREADS = new IdentityTable<>();

  /** Where a worker keeps its pool. One that has a queue of its own is a pool of one thread. */
  private static final ClassFacts<Optional<StoredField>> OUTERS =
      ClassFacts.from(TaskLoop::outerOf);

  /** The calls that one thread has made. */
  private static final class Calls {
    final BitSet ever = new BitSet();

    /** Those whose task may still be running, or has been the latest; the outermost first. */
    final List<Integer> open = new ArrayList<>();

    /** Those that are the application's own. */
    final BitSet own = new BitSet();

    /** The past of the thread that has started this one. */
    @Nullable Completion start;

    /**
     * Whether its pool is known to have several threads. A call inside a wrapper does not show it.
     */
    boolean startsAfresh;

    final LoneThread lone = new LoneThread();
  }

  private TaskLoop() {}

  /** A number for one place in the code. */
  public static int newPlace() {
    return NUMBERS.getAndIncrement();
  }

  /**
   * Only woven code calls this, with the object whose method makes the call if there is one. It
   * then runs what this returns.
   */
  public static @Nullable Runnable beforeRun(
      @Nullable Runnable task, @Nullable Object runner, int place) {
    try {
      Frames stack = Frames.withLane();
      if (mayBeLoops(stack)) {
        enter(callsOf(stack), runner, place);
        return (Runnable) inPlaceOf(task, stack, runner);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return task;
  }

  /** The same for {@code Callable.call}, which a loop reaches only inside a {@code Runnable}. */
  public static @Nullable Callable<?> beforeCall(
      @Nullable Callable<?> task, @Nullable Object runner) {
    try {
      Frames stack = Frames.withLane();
      return mayBeLoops(stack) ? (Callable<?>) inPlaceOf(task, stack, runner) : task;
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
      return task;
    }
  }

  /** The JDK's pools have hooks of their own. */
  private static boolean mayBeLoops(Frames stack) {
    return stack.employer == null && !stack.ofWorker;
  }

  private static Calls callsOf(Frames stack) {
    if (stack.loops instanceof Calls known) {
      return known;
    }
    Calls calls = new Calls();
    stack.loops = calls;
    return calls;
  }

  private static @Nullable Object inPlaceOf(
      @Nullable Object task, Frames stack, @Nullable Object runner) {
    if (task == null || !GivenTask.mayBeOne(task)) {
      return task;
    }
    Calls calls = callsOf(stack);
    calls.startsAfresh |= hasSeveralThreads(runner);
    return GivenTask.inPlaceOf(task, calls.lone, calls.startsAfresh);
  }

  /** Notes that the running thread is this pool's, and says whether that has had another. */
  static boolean noteThreadOf(Object pool) {
    Long thread = Thread.currentThread().getId();
    Object known = THREADS.get(pool);
    if (known != SEVERAL && !thread.equals(known)) {
      known = THREADS.update(pool, old -> old == null ? thread : SEVERAL);
    }
    return known == SEVERAL;
  }

  private static boolean hasSeveralThreads(@Nullable Object runner) {
    return runner != null && THREADS.get(poolOf(runner)) == SEVERAL;
  }

  private static void enter(Calls calls, @Nullable Object runner, int place) {
    if (runner != null && !calls.ever.get(place)) {
      calls.ever.set(place);
      noteThreadOf(poolOf(runner));
    }
    int at = calls.open.indexOf(place);
    if (at < 0) {
      calls.open.add(place);
    } else if (Frames.isThreadIdle()) {
      calls.open.subList(at + 1, calls.open.size()).clear();
    } else if (!calls.own.get(place)) {
      boolean hasSeveral = hasSeveralThreads(runner);
      // A lone thread, such as an event loop, keeps its order until it has causes to pass on.
      if ((hasSeveral || Frames.current().top().hasJoined) && isInPoolsLoop(calls, place)) {
        calls.open.subList(at + 1, calls.open.size()).clear();
        beginAnother(calls, hasSeveral);
      }
    }
  }

  /**
   * A library's only thread may promise to keep its tasks in order, or strangers may meet on it.
   */
  private static void beginAnother(Calls calls, boolean hasSeveralThreads) {
    Frames stack = Frames.current();
    Frame last = stack.top();
    if (calls.start == null && !last.isBareThread()) {
      // A server's requests come after its start. An actor that first needed a thread is a
      // stranger.
      Completion start = last.continuation.giving();
      calls.start = start != null && last.continuation.setUp().owner == null ? start : null;
    }
    Completion earlier =
        hasSeveralThreads ? calls.start : Completion.both(Completion.unknownNow(), calls.start);
    // Whoever joins the thread comes after all its tasks.
    Pools.serve(Thread.currentThread());
    last.followRun(null);
    stack.startAfresh();
    if (earlier != null) {
      stack.top().followRun(earlier);
    }
  }

  /**
   * Whether only the pool's own package and wrappers lie between the call and the thread's start.
   * Inside a task there are others, such as a server's filters.
   */
  private static boolean isInPoolsLoop(Calls calls, int place) {
    return Callers.walk(
        frames -> {
          Iterator<StackFrame> callers =
              frames
                  .dropWhile(it -> it.getClassName().startsWith("io.causeline.agent."))
                  .iterator();
          StackFrame call = callers.next();
          calls.own.set(place, Whose.of(call.getDeclaringClass()) == Whose.OWN);
          boolean isLoop = !calls.own.get(place);
          while (isLoop && callers.hasNext()) {
            isLoop = isPartOfPool(callers.next(), call);
          }
          return isLoop;
        });
  }

  private static boolean isPartOfPool(StackFrame caller, StackFrame call) {
    Class<?> type = caller.getDeclaringClass();
    String method = caller.getMethodName();
    String own = call.getDeclaringClass().getPackageName();
    if (Whose.of(type) == Whose.OWN
        || (type == call.getDeclaringClass() && method.equals(call.getMethodName()))) {
      return false;
    }
    return method.equals("run")
        || type == Thread.class
        || type.getPackageName().equals(own)
        || (Libraries.hasOwnPools(type.getName()) && Libraries.hasOwnPools(call.getClassName()));
  }

  private static Object poolOf(Object runner) {
    Object outer = OUTERS.get(runner.getClass()).map(field -> field.in(runner)).orElse(null);
    return outer == null ? runner : outer;
  }

  private static Optional<StoredField> outerOf(Class<?> type) {
    List<Field> fields = Reflect.instanceFields(type);
    boolean hasQueue =
        fields.stream()
            .map(Field::getType)
            .anyMatch(held -> Queue.class.isAssignableFrom(held) && held != SynchronousQueue.class);
    return fields.stream()
        .filter(field -> !hasQueue && field.getName().equals("this$0") && field.trySetAccessible())
        .map(StoredField::new)
        .findFirst();
  }

  /** Notes that the running thread is ending, which is after all its tasks. */
  static void endThread() {
    if (Frames.withLane().loops != null) {
      Pools.awaited(Thread.currentThread());
    }
  }
}
