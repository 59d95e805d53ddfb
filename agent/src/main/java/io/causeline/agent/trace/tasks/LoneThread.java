package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The {@link GivenTask}s on the only thread that a library's executor has used. The library may
 * promise their order, or strangers may meet there. So one giver's tasks follow each other, and
 * their order against all else on that thread is unknown.
 */
final class LoneThread {
  /** The actor that has given the latest tasks, or else the turn. */
  private Object giver = 0L;

  private PeriodicRuns givers = new PeriodicRuns();

  /** An unknown past, as of the end of the latest task that has a record. */
  private @Nullable Completion ended;

  /** The same for the tasks of earlier givers. */
  private @Nullable Completion others;

  /** What the loop's own frame was last told to follow. */
  private @Nullable Completion toldLoop;

  /** The earlier tasks that one with this set-up surely follows. */
  PeriodicRuns runsOf(SetUp setUp) {
    Object next = setUp.owner == null ? (Object) setUp.turn : setUp.owner;
    if (!next.equals(giver) || !Stamp.isRecord(setUp.record)) {
      giver = next;
      givers = new PeriodicRuns();
      others = ended;
    }
    return givers;
  }

  /** Call it once the task has its frame, and follows what it surely does. */
  void begin(Frame task) {
    Completion unknown = hasRecords(task.stack.below(task)) ? Completion.unknownNow() : others;
    if (unknown != null) {
      task.followLater(unknown.before(task.earlierRun()));
    }
  }

  /** This holds on any thread, since the loop may complete the task's future. */
  void end(Frame task) {
    if (hasRecords(task)) {
      ended = Completion.unknownNow();
      Frame loop = task.stack.below(task);
      Completion earlier = loop.earlierRun();
      toldLoop = ended.before(earlier != null && earlier == toldLoop ? earlier.also : earlier);
      loop.followLater(toldLoop);
    }
  }

  private static boolean hasRecords(Frame frame) {
    return frame.mode == Frame.Mode.STRAND
        ? frame.continuation.pastUnlessOpen() == null
        : frame.isOnOwnStrand();
  }
}
