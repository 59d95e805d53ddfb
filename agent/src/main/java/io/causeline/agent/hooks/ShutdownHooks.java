package io.causeline.agent.hooks;

import io.causeline.agent.trace.core.JvmHooks;
import io.causeline.agent.trace.tasks.ShutdownTask;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Hook;
import org.jspecify.annotations.Nullable;

/** Code that is left to run when the JVM or an actor system ends. */
public final class ShutdownHooks {
  private ShutdownHooks() {}

  @Hook(in = "java.lang.ApplicationShutdownHooks", method = "add")
  public static final class AddJvmHook {
    @OnMethodEnter
    public static void enter(@Argument(0) @Nullable Thread hook) {
      if (hook != null) {
        JvmHooks.add(hook);
      }
    }
  }

  @Hook(in = "java.lang.Shutdown", method = "shutdown")
  public static final class LastThreadEnded {
    @OnMethodEnter
    public static void enter() {
      JvmHooks.noteOutOfThreads();
    }
  }

  /** Every way to add a task calls this, though some releases inline those ways into each other. */
  @Hook(in = "actor.CoordinatedShutdown$tasks$", method = "register")
  public static final class AddShutdownTask {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Object enter(@Argument(1) @Nullable Object task)
        throws ClassNotFoundException {
      return task == null ? null : ShutdownTask.wrap(task);
    }
  }
}
