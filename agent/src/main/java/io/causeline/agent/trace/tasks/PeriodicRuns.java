package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Folds;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one periodic task whose scheduler waits for each to end. A run comes after the one
 * before, and is not caused by it. A run that sends nothing leaves no record, and is passed over.
 */
public final class PeriodicRuns {
  private static final IdentityTable<PeriodicRuns> BY_TASK = new IdentityTable<>();

  /** The end of the latest run that has a record. The scheduler orders its readers and writers. */
  private @Nullable Completion latest;

  /** For a task that cannot be wrapped. */
  public static PeriodicRuns of(Object task) {
    PeriodicRuns known = BY_TASK.get(task);
    return known != null
        ? known
        : Objects.requireNonNull(BY_TASK.update(task, none -> new PeriodicRuns()));
  }

  /** Notes that a run begins in what the thread is doing. */
  public PeriodicRuns begin() {
    if (latest != null) {
      Frames.current().top().followLater(latest);
    }
    return this;
  }

  /** Call it before the scheduler can start the next run. */
  public void end() {
    Frame frame = Frames.current().top();
    if (frame.earlierRun() != null) {
      frame.followRun(null);
    } else if (frame.mode != Frame.Mode.STRAND || frame.continuation.pastUnlessOpen() == null) {
      Completion own = frame.mode == Frame.Mode.LOST ? Completion.unknownNow() : frame.pastSoFar();
      // A `through` passes no run that is nobody's, so the earlier runs get a way around this one.
      boolean nobodys = frame.mode != Frame.Mode.STRAND || !(frame.owner() instanceof TracedActor);
      latest =
          nobodys && own != null && latest != null ? Folds.fold(own.before(latest), null) : own;
    }
  }
}
