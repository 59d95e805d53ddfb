package io.causeline.agent.hooks;

import io.causeline.agent.trace.Frame;
import net.bytebuddy.asm.Advice.Enter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import org.jspecify.annotations.Nullable;

/** The base of hooks whose entry returns a frame, which ends with the hooked method. */
public abstract class Leaves {
  @OnMethodExit(inline = false, suppress = Throwable.class, onThrowable = Throwable.class)
  public static void exit(@Enter @Nullable Frame frame) {
    Frame.leave(frame);
  }
}
