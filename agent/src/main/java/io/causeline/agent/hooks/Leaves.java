package io.causeline.agent.hooks;

import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import org.jspecify.annotations.Nullable;

/** The base of hooks whose entry returns a frame, which ends with the hooked method. */
public abstract class Leaves {
  @OnMethodExit(onThrow = true)
  public static void exit(@Enter @Nullable Frame frame) {
    Frame.leave(frame);
  }
}
