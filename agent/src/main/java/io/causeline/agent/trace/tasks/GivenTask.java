package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.code.LibraryTasks;
import io.causeline.agent.trace.code.TaskOrigins;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.Callback;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.trace.core.Pools;
import io.causeline.agent.trace.core.SetUp;
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture.AsynchronousCompletionTask;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One run of a task that the application has given to a library's executor with a loop of its own.
 * The library keeps the task itself. This takes its place only in the call that runs it.
 */
public final class GivenTask implements Runnable, Callable<Object> {
  /** A task's note lasts until it is given again. */
  private static final IdentityTable<Note> NOTES = new IdentityTable<>();

  /** For a task that several have given before it had run for one. */
  private static final Note SHARED =
      new Note(null, 0, new WeakReference<>(null), null, null, new AtomicInteger(1));

  /**
   * @param setUp null if the giver had no past, or if the task is a future's
   * @param turn the giver's
   * @param runs null unless the task is periodic
   * @param promised null unless the executor is known to keep all its tasks in order
   * @param due the runs that have yet to begin, or more
   */
  private record Note(
      @Nullable SetUp setUp,
      long turn,
      WeakReference<Object> executor,
      @Nullable PeriodicRuns runs,
      @Nullable OneThread promised,
      AtomicInteger due) {}

  private final Object task;
  private final Note note;

  private final LoneThread lone;

  /** False if the executor has had several threads. */
  private final boolean isAlone;

  private @Nullable PeriodicRuns runs;
  private @Nullable OneThread outerOrder;

  private GivenTask(Object task, Note note, LoneThread lone, boolean isAlone) {
    this.task = task;
    this.note = note;
    this.lone = lone;
    this.isAlone = isAlone;
  }

  /** Only woven code calls this, from a method that has the name of one of the JDK's executors'. */
  public static void give(Object executor, @Nullable Object task, boolean isPeriodic) {
    try {
      if (task != null
          && isFollowed(task)
          && executor instanceof Executor
          && Whose.of(executor.getClass()) != Whose.OWN) {
        note(executor, task, isPeriodic);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  private static boolean isFollowed(Object task) {
    return isFutures(task) || LibraryTasks.ownTaskIn(task) != null;
  }

  /** Such a task has its set-up already, and lacks only the order of its executor. */
  private static boolean isFutures(Object task) {
    return task instanceof Callback || task instanceof AsynchronousCompletionTask;
  }

  private static void note(Object executor, Object task, boolean isPeriodic) {
    OneThread promised = Libraries.keepsOrder(executor) ? OneThread.ofSerial(executor) : null;
    if (promised == null && isFutures(task)) {
      return;
    }
    Object own = Objects.requireNonNullElse(LibraryTasks.ownTaskIn(task), task);
    SetUp setUp = Tasks.setUp(TaskOrigins.isLibrarys(task) && !isFutures(task) ? own : task);
    long turn = setUp == null ? 0 : Frames.current().top().turn();
    // A group has chosen this executor for the task inside, and the giver has not.
    Note inner = own == task ? null : NOTES.get(own);
    WeakReference<Object> chosen =
        inner != null && inner.turn == turn ? inner.executor : new WeakReference<>(executor);
    PeriodicRuns runs = isPeriodic ? new PeriodicRuns() : null;
    Note given = new Note(setUp, turn, chosen, runs, promised, new AtomicInteger(1));
    NOTES.update(task, old -> old == null || old.due.get() <= 0 ? given : both(old, given));
  }

  private static Note both(Note old, Note given) {
    if (!isSameGiving(old, given)) {
      return SHARED;
    } else if (old.executor.get() == given.executor.get()) {
      // Any other executor has only had it passed on.
      old.due.incrementAndGet();
    }
    return old;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameGiving(Note one, Note other) {
    if (one.setUp == null || other.setUp == null) {
      return one != SHARED && one.setUp == other.setUp;
    }
    return one.turn == other.turn && one.setUp.record == other.setUp.record;
  }

  /**
   * What to run in place of a task, which is itself unless it was given from elsewhere.
   *
   * @param startsAfresh whether the loop's pool is known to have several threads
   */
  @SuppressWarnings("ReferenceEquality")
  static Object inPlaceOf(Object task, LoneThread lone, boolean startsAfresh) {
    Note note = NOTES.get(task);
    Frame top = Frames.current().top();
    if (note == null || note.turn == top.turn() || top.traced != null) {
      return task;
    }
    boolean isBegun = isBegunIn(top, task, note);
    if (!isBegun && isRunByHand(note.executor.get())) {
      return task;
    } else if (note.runs == null && note != SHARED) {
      note.due.decrementAndGet();
    }
    if (isBegun) {
      return task;
    }
    Object executor = note.executor.get();
    boolean hasSeveral = executor != null && TaskLoop.noteThreadOf(executor);
    // A root's task can be part of the loop's own strand, if that has the right order.
    boolean isLoops =
        note.setUp == null
            && note != SHARED
            && note.promised == null
            && (!hasSeveral || startsAfresh);
    return isLoops ? task : new GivenTask(task, note, lone, !hasSeveral && !startsAfresh);
  }

  /**
   * A note outlasts its run, so the application may be calling the task again itself. Its code
   * below the pool's loop is no sign of that, since a factory of threads may put it there.
   */
  private static boolean isRunByHand(@Nullable Object executor) {
    return Callers.first(type -> Whose.of(type) == Whose.OWN || isLoopOf(executor, type))
        .filter(type -> Whose.of(type) == Whose.OWN)
        .isPresent();
  }

  private static boolean isLoopOf(@Nullable Object executor, Class<?> code) {
    return (Whose.of(code) == Whose.UNKNOWN && code.isInstance(executor))
        || Libraries.hasOwnPools(code.getName());
  }

  /** A wrapper that completes the task's future must do so in the same frame. */
  private static boolean isBegunIn(Frame top, Object task, Note note) {
    Object running = top.rootsTask != null ? top.rootsTask : top.continuation.task;
    return running == task
        || (running != null
            && note.runs == null
            && !isFutures(task)
            && LibraryTasks.ownTaskIn(running) == LibraryTasks.ownTaskIn(task));
  }

  /** False if {@link #inPlaceOf} would surely give the task back. */
  static boolean mayBeOne(Object task) {
    return !NOTES.isEmpty() && isFollowed(task);
  }

  @Override
  public void run() {
    Frame frame = begin();
    try {
      ((Runnable) task).run();
    } finally {
      end(frame);
    }
  }

  @Override
  public Object call() throws Exception {
    Frame frame = begin();
    try {
      return ((Callable<?>) task).call();
    } finally {
      end(frame);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Frame begin() {
    try {
      // Whoever joins the thread comes after all its tasks.
      Pools.serve(Thread.currentThread());
      Frames stack = Frames.current();
      outerOrder = stack.oneThread;
      stack.oneThread = note.promised;
      if (isFutures(task)) {
        return null;
      }
      SetUp setUp = note == SHARED ? SetUp.unknown() : note.setUp;
      Frame frame = GuestTask.enter(setUp, task);
      runs = note.runs;
      if (runs == null && isAlone && setUp != null && note.promised == null) {
        runs = lone.runsOf(setUp);
      }
      if (runs != null) {
        runs.begin();
      }
      if (isAlone) {
        lone.begin(frame);
      }
      return frame;
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
      return null;
    }
  }

  private void end(@Nullable Frame frame) {
    try {
      try {
        if (frame != null) {
          // Whatever has called it may go on to tell somebody.
          lone.end(frame);
        }
        if (runs != null) {
          runs.end();
        }
      } finally {
        Continuation.end(frame);
        Frames.current().oneThread = outerOrder;
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }
}
