package io.causeline.agent.hooks;

import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.Threads;
import io.causeline.agent.trace.core.Waits;
import io.causeline.agent.trace.tasks.Looks;
import io.causeline.agent.trace.tasks.Tasks;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;

/** The application's own threads, virtual ones too. */
public final class ThreadHooks {
  private static final String THREAD = "java.lang.Thread";
  private static final String VIRTUAL = "java.lang.VirtualThread";

  private ThreadHooks() {}

  @Hook(
      in = {THREAD, VIRTUAL},
      method = "start",
      arity = 0)
  public static final class StartThread {
    @OnMethodEnter
    public static void enter(@This Thread thread) {
      Threads.start(thread);
    }
  }

  @Hook(in = THREAD, method = "exit")
  public static final class EndThread {
    @OnMethodEnter
    public static void enter() {
      Tasks.endThread();
    }
  }

  /** A virtual thread calls this last. On early JDK 21 its {@code run} ends on the carrier. */
  @Hook(in = "jdk.internal.vm.StackableScope", method = "popAll")
  public static final class EndVirtualThread {
    @OnMethodExit
    public static void exit() {
      if (Thread.currentThread().getClass().getName().equals(VIRTUAL)) {
        Tasks.endThread();
      }
    }
  }

  /** Before JDK 17.0.8 this method is native, and cannot be hooked. */
  @Hook(in = THREAD, method = "isAlive?")
  public static final class LookAtThread {
    @OnMethodExit
    public static void exit(@This Thread thread, @Return boolean isAlive) {
      // A thread that has not begun is not alive either, and has no completion.
      if (!isAlive && Outcomes.get(thread) instanceof Completion) {
        Looks.foundDone(thread);
      }
    }
  }

  @Hook(in = THREAD, method = "getState")
  public static final class LookAtThreadsState {
    @OnMethodExit
    public static void exit(@This Thread thread, @Return Thread.State state) {
      LookAtThread.exit(thread, state != Thread.State.TERMINATED);
    }
  }

  @Hook(in = THREAD, method = "join")
  public static final class JoinThread {
    @OnMethodExit
    public static void exit(@This Thread thread) {
      if (!thread.isAlive()) {
        Waits.read(thread);
      }
    }
  }
}
