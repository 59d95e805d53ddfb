package io.causeline.agent.hooks;

import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Thrown;
import org.jspecify.annotations.Nullable;

/**
 * The base of hooks that enter an actor. Whatever is thrown out of the actor is its failure. No
 * supervisor sees such a throw: the framework lets through all that Scala calls fatal.
 */
public abstract class LeavesActor {
  @OnMethodExit(onThrow = true)
  public static void exit(@Enter @Nullable Frame frame, @Thrown @Nullable Throwable thrown) {
    try {
      noteFailure(frame == null ? null : thrown);
    } finally {
      Frame.leave(frame);
    }
  }

  static void noteFailure(@Nullable Throwable thrown) {
    if (thrown != null) {
      LifecycleHooks.Failure.enter(thrown);
    }
  }
}
