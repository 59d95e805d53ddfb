package io.causeline.agent.effects;

import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Hook;

/** RxJava's joins need no hooks. Only one of its workers does. */
public final class RxHooks {
  private static final String WORKER = "internal.schedulers.ComputationScheduler$EventLoopWorker";

  private RxHooks() {}

  /** It keeps its delayed tasks in a list of their own. */
  @Hook(
      in = {"io.reactivex." + WORKER, "io.reactivex.rxjava3." + WORKER},
      method = Hook.CONSTRUCTOR)
  public static final class MakeWorker {
    @OnMethodExit
    public static void exit(
        @FieldValue("serial") Object atOnce, @FieldValue("timed") Object later) {
      OneThread.noteOneWorker(atOnce, later);
    }
  }
}
