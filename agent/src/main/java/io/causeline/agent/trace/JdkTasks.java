package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import org.jspecify.annotations.Nullable;

/** Tasks that the JDK runs with no executor: a {@code java.util.Timer}'s and a task scope's. */
public final class JdkTasks {
  private JdkTasks() {}

  public static void schedule(Object timerTask) {
    if (Tasks.isApplicationsCode(timerTask.getClass())) {
      give(timerTask, BuiltIn.TIMER);
    }
  }

  public static void fork(Object subtask) {
    Waits.made(subtask);
    give(subtask, BuiltIn.TASK);
  }

  private static void give(Object task, BuiltIn kind) {
    SetUp setUp = SetUp.unlessPastless(Frames.current().top(), kind);
    if (setUp != null) {
      Outcomes.noted(task).causelineNote(setUp);
    }
  }

  public static @Nullable Frame begin(Object task) {
    return Outcomes.get(task) instanceof SetUp setUp ? Continuation.begin(setUp) : null;
  }

  /** Ends the task that a timer's thread has run, if it had a frame. */
  public static void endOnTimer() {
    Frame.leave(Frames.current().top());
  }
}
