package io.causeline.agent.hooks;

import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import org.jspecify.annotations.Nullable;

/**
 * The base of hooks whose entry starts a transport in the {@link Lane}, which ends with the hooked
 * method.
 */
public abstract class LeavesTransport {
  @OnMethodExit(onThrow = true)
  public static void exit(@Enter @Nullable Object entered) {
    Lane.leaveTransport(entered);
  }
}
