package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.SetUp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a task inside another task, which may be somebody else's. */
public final class GuestTask {
  /** In place of a set-up, for a task whose giver had no past. */
  private static final Object BY_A_ROOT = new Object();

  private final Frame frame;
  private final @Nullable PeriodicRuns runs;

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

  /**
   * Enters the run.
   *
   * @param setUp null if its giver had no past
   * @param runs the earlier tasks that it comes after, if any
   */
  public static GuestTask begin(@Nullable SetUp setUp, Object task, @Nullable PeriodicRuns runs) {
    Frame frame =
        setUp == null
            ? Frame.beginRoot(Thread.currentThread().getName())
            : Continuation.beginTask(setUp, task);
    return new GuestTask(frame, runs == null ? null : runs.begin());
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
    }
  }
}
