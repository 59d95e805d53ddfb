package io.causeline.agent.effects;

import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import org.jspecify.annotations.Nullable;

/** The base of hooks on a method that runs a fiber. */
public abstract class RunsFiber {
  @OnMethodExit(onThrow = true)
  public static void exit(@Enter Fiber.@Nullable Run run) {
    Fiber.leave(run);
  }
}
