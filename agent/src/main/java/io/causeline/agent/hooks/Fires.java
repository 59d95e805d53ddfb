package io.causeline.agent.hooks;

import io.causeline.agent.trace.core.JdkFutures;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import org.jspecify.annotations.Nullable;

/** The base of hooks whose entry returns the future that the hooked method may complete. */
public abstract class Fires {
  @OnMethodExit
  public static void exit(@Enter @Nullable Object dependent) {
    if (dependent != null) {
      JdkFutures.fired(dependent);
    }
  }
}
