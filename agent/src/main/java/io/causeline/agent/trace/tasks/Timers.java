package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.recorder.BuiltIn;
import io.causeline.wire.LossCause;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * A task's way from the scheduler to its executor. An executor that could tell a wrapper from the
 * application's task gets the task itself, and the set-up then lies in the scheduler's entry.
 */
public final class Timers {
  private static final ClassFacts<Boolean> DISPATCHERS =
      ClassFacts.from(type -> Framework.isA(type, "dispatch.MessageDispatcher"));

  private static final ClassFacts<Boolean> ADAPTERS = ClassFacts.from(Timers::isScalasAdapter);

  /** No code can cast these to anything that their wrapper is not. */
  private static final ClassFacts<Boolean> NAMELESS =
      ClassFacts.from(
          type ->
              (type.isHidden() || type.isAnonymousClass())
                  && type.getSuperclass() == Object.class
                  && type.getInterfaces().length == 1
                  && type.getInterfaces()[0] == Runnable.class);

  private Timers() {}

  /** What the scheduler is to hold for this task. */
  public static Runnable schedule(Runnable task, Object executor) {
    boolean wraps =
        !Tasks.isApplicationsOwn(task)
            || DISPATCHERS.get(executor.getClass())
            || (NAMELESS.get(task.getClass()) && !isPoolOfTheJdk(executor));
    return wraps ? Firing.wrap(task) : task;
  }

  /** The set-up of a task that the scheduler takes in, unless a wrapper holds that. */
  public static @Nullable SetUp setUpOf(Object task) {
    return Tasks.isApplicationsOwn(task) ? SetUp.unlessPastless(BuiltIn.TIMER) : null;
  }

  /** Enters the scheduler's call of an executor, which comes after none of its earlier ones. */
  public static Frame fire(Holder timer) {
    return timer.causelineHeld() instanceof SetUp setUp
        ? Continuation.begin(setUp)
        : Frame.beginRoot(Thread.currentThread().getName());
  }

  /** Leaves that call, and owns up if the task has gone where its set-up cannot follow. */
  public static void fired(@Nullable Frame frame, boolean handedOver) {
    try {
      if (frame != null && handedOver && frame.continuation.isIdle()) {
        Node.recorder()
            .loss(
                LossCause.Kind.NOT_FOLLOWED,
                "a timer gave its task to an executor that the agent does not know");
      }
    } finally {
      Frame.leave(frame);
    }
  }

  /** These have hooks that carry the set-up, and they show their tasks to their users. */
  private static boolean isPoolOfTheJdk(Object context) {
    Object executor =
        ADAPTERS.get(context.getClass()) ? Reflect.call(context, "executor") : context;
    return executor instanceof ThreadPoolExecutor
        || executor instanceof ForkJoinPool
        || executor.getClass().getName().startsWith("java.util.concurrent.");
  }

  private static boolean isScalasAdapter(@Nullable Class<?> type) {
    return type != null
        && (type.getName().equals("scala.concurrent.impl.ExecutionContextImpl")
            || isScalasAdapter(type.getSuperclass()));
  }
}
