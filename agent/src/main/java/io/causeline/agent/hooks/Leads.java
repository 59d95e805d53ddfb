package io.causeline.agent.hooks;

import io.causeline.agent.trace.tasks.StageCallback;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import org.jspecify.annotations.Nullable;

/**
 * The base of hooks whose entry returns the callback of the future that the hooked method makes.
 */
public abstract class Leads {
  @OnMethodExit
  public static void exit(@Enter @Nullable Object entered, @Return Object dependent) {
    if (entered instanceof StageCallback callback) {
      callback.leadTo(dependent);
    }
  }
}
