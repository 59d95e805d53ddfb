package io.causeline.agent.effects;

import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.recorder.base.ThreadNames;
import org.jspecify.annotations.Nullable;

/** The base of hooks on a library's own work, which has nothing to do with whoever calls it. */
public abstract class RunsForNobody {
  @OnMethodEnter
  public static Frame enter() {
    return Frame.beginRoot(ThreadNames.current());
  }

  @OnMethodExit(onThrow = true)
  public static void exit(@Enter @Nullable Frame frame) {
    Frame.leave(frame);
  }
}
