package io.causeline.agent.hooks;

import io.causeline.agent.trace.tasks.PeriodicRuns;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import org.jspecify.annotations.Nullable;

/** One run of a periodic task in a pool, which queues the next run before the task's frame ends. */
public final class PeriodicHooks {
  private PeriodicHooks() {}

  @Hook(in = "java.util.concurrent.FutureTask", method = "runAndReset")
  public static final class Run {
    @OnMethodEnter
    public static PeriodicRuns enter(@This Object task) {
      return PeriodicRuns.of(task).begin();
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable PeriodicRuns runs) {
      if (runs != null) {
        runs.end();
      }
    }
  }

  /** From JDK 25, a fork-join pool is a scheduler too. */
  @Hook(in = "java.util.concurrent.DelayScheduler$ScheduledForkJoinTask", method = "compute")
  public static final class RunForked {
    @OnMethodEnter
    public static @Nullable PeriodicRuns enter(
        @This Object task, @FieldValue("nextDelay") long period) {
      return period == 0 ? null : Run.enter(task);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable PeriodicRuns runs) {
      Run.exit(runs);
    }
  }
}
