package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.TaskOrigins;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.ObservableChange;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.recorder.BuiltIn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task that the application has added to the coordinated shutdown. It runs as a callback of the
 * code that added it, for which the shutdown so far is the future.
 */
public final class ShutdownTask {
  private final SetUp setUp;
  private @Nullable Frame run;

  private ShutdownTask(SetUp setUp) {
    this.setUp = setUp;
  }

  /** Takes a Scala function that is being added. Null if it can stay as it is. */
  public static @Nullable Object wrap(Object task) throws ClassNotFoundException {
    Frame frame = Frames.current().top();
    SetUp setUp =
        frame.isRecorded() && isAddedByApplication()
            ? SetUp.unlessPastless(frame, BuiltIn.CALLBACK)
            : null;
    if (setUp == null) {
      return null;
    }
    ShutdownTask notes = new ShutdownTask(setUp);
    Class<?> type = Class.forName("scala.Function0", false, task.getClass().getClassLoader());
    return Watched.around(type, task, notes::begin, notes::end);
  }

  /** An extension adds its own tasks inside whichever actor first needs it. */
  private static boolean isAddedByApplication() {
    return Callers.first(
            type ->
                !type.getName().startsWith("io.causeline.agent.")
                    && !Framework.nameOf(type).startsWith("actor.CoordinatedShutdown"))
        .filter(TaskOrigins::isApplicationsCode)
        .isPresent();
  }

  private void begin() {
    run = Continuation.begin(setUp, ObservableChange.now().past(), null, null);
  }

  private void end() {
    ObservableChange done = ObservableChange.now();
    Continuation.end(run);
    run = null;
    ObservableChange.follow(List.of(done));
  }
}
