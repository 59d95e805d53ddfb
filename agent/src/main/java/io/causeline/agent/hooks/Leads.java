package io.causeline.agent.hooks;

import io.causeline.agent.trace.Stage;
import net.bytebuddy.asm.Advice.Enter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.Return;
import org.jspecify.annotations.Nullable;

/** The base of hooks whose entry returns the stage of the future that the hooked method makes. */
public abstract class Leads {
  @OnMethodExit(inline = false, suppress = Throwable.class)
  public static void exit(@Enter @Nullable Object entered, @Return Object dependent) {
    if (entered instanceof Stage stage) {
      stage.leadTo(dependent);
    }
  }
}
