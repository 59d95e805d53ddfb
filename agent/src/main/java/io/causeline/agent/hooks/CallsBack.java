package io.causeline.agent.hooks;

import io.causeline.agent.trace.services.Calls.Running;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Thrown;
import org.jspecify.annotations.Nullable;

/** The base of hooks whose entry begins a call's callback, which ends with the hooked method. */
public abstract class CallsBack {
  @OnMethodExit(onThrow = true)
  public static void exit(@Enter @Nullable Running callback, @Thrown @Nullable Throwable thrown) {
    if (callback != null) {
      callback.end(thrown != null);
    }
  }
}
