package io.causeline.agent.http;

import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import org.jspecify.annotations.Nullable;

/** The base of hooks on a function that takes an HTTP request and returns the response. */
public abstract class Handles {
  @OnMethodExit(onThrow = true, replacesResult = true)
  public static @Nullable Object exit(
      @Enter @Nullable RequestHandling handling, @Return @Nullable Object response)
      throws ReflectiveOperationException {
    return handling == null ? null : handling.end(response);
  }
}
