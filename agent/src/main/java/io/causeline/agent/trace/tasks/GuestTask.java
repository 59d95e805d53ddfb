package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.code.TaskOrigins;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.trace.core.SetUp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a task inside another task, which may be somebody else's. */
public final class GuestTask {
  /** In place of a set-up, for a task whose giver had no past. */
  private static final Object BY_A_ROOT = new Object();

  private final Frame frame;
  private final @Nullable PeriodicRuns runs;

  /** Whether the thread has {@link Frames#oneThread} only for this run. */
  private boolean setsOrder;

  private GuestTask(Frame frame, @Nullable PeriodicRuns runs) {
    this.frame = frame;
    this.runs = runs;
  }

  /** Notes that the running code gives a task, which has room for its set-up. */
  public static void give(Holder task) {
    task.causelineHold(Objects.requireNonNullElse(Tasks.setUp(task), BY_A_ROOT));
  }

  /** Null unless the task has passed {@link #give}. */
  public static @Nullable GuestTask beginIfGiven(Holder task) {
    Object given = task.causelineHeld();
    task.causelineHold(null);
    return given == null ? null : begin(given instanceof SetUp setUp ? setUp : null, task, null);
  }

  /** Enters a run of a task that has passed {@link #give}, after those of its worker if any. */
  public static GuestTask beginInWorker(Holder given, Object task, @Nullable Object worker) {
    SetUp setUp = given.causelineHeld() instanceof SetUp held ? held : null;
    return begin(setUp, task, PeriodicRuns.of(worker == null ? given : worker));
  }

  /**
   * Enters the next run of an executor that keeps its tasks in order on other executors' threads.
   */
  public static GuestTask beginInSequence(Object executor, Object task) {
    // A future's task runs its callback in a frame of its own, which only this orders.
    Frames stack = Frames.current();
    boolean setsOrder = stack.oneThread == null;
    if (setsOrder) {
      stack.oneThread = OneThread.ofSerial(executor);
    }
    GuestTask run = begin(Tasks.takeBack(executor, task), task, PeriodicRuns.of(executor));
    run.setsOrder = setsOrder;
    return run;
  }

  /**
   * Enters the run.
   *
   * @param setUp null if its giver had no past
   * @param runs the earlier tasks that it comes after, if any
   */
  private static GuestTask begin(@Nullable SetUp setUp, Object task, @Nullable PeriodicRuns runs) {
    Frame frame = enter(setUp, task);
    return new GuestTask(frame, runs == null ? null : runs.begin());
  }

  /** Begins a task's frame, which follows the earlier tasks if its executor has one thread. */
  static Frame enter(@Nullable SetUp setUp, Object task) {
    if (setUp != null) {
      return Continuation.beginTask(setUp, task);
    }
    Frame root = Frame.beginRoot(Thread.currentThread().getName());
    root.rootsTask = task;
    if (root.stack.oneThread != null && !TaskOrigins.isLibrarys(task)) {
      root.stack.oneThread.begin(root);
    }
    return root;
  }

  public static void end(@Nullable GuestTask run) {
    if (run == null) {
      return;
    }
    try {
      if (run.runs != null) {
        run.runs.end();
      }
    } finally {
      Continuation.endCallback(run.frame);
      if (run.setsOrder) {
        run.frame.stack.oneThread = null;
      }
    }
  }
}
