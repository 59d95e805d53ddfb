package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.code.TaskOrigins;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import org.jspecify.annotations.Nullable;

/** Tasks that the JDK runs with no executor: a {@code java.util.Timer}'s and a task scope's. */
public final class JdkTasks {
  private static final ThreadLocal<@Nullable PeriodicRuns> ON_TIMER = new ThreadLocal<>();

  private JdkTasks() {}

  public static void schedule(Object timerTask) {
    if (TaskOrigins.isApplicationsCode(timerTask.getClass())) {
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

  /** Tasks with no set-up are the thread's own: each follows the last, as runs of one task do. */
  public static void beginOnTimer(Object task, boolean periodic) {
    OneThread tasks = OneThread.of(Thread.currentThread());
    OneThread timer = tasks == null ? null : tasks.queueOf(task);
    Frames.current().oneThread = timer;
    if (begin(task) == null) {
      Frame root = Frame.beginRoot(Thread.currentThread().getName());
      if (timer != null) {
        timer.begin(root);
      }
      ON_TIMER.set(PeriodicRuns.of(Thread.currentThread()).begin());
    } else if (periodic) {
      ON_TIMER.set(PeriodicRuns.of(task).begin());
    }
  }

  /** Ends the task that a timer's thread has run, if it had a frame. */
  public static void endOnTimer() {
    PeriodicRuns runs = ON_TIMER.get();
    if (runs != null) {
      ON_TIMER.remove();
      runs.end();
    }
    Frame.leave(Frames.current().top());
  }
}
