package io.causeline.agent.hooks;

import io.causeline.agent.trace.actors.DirectCall;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import org.jspecify.annotations.Nullable;

/** The test kit's way round an actor's mailbox. */
public final class TestKitHooks {
  private TestKitHooks() {}

  @Hook(in = "testkit.TestActorRef", method = "receive", arity = 2)
  public static final class ReceiveDirectly extends LeavesActor {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Object actor, @Argument(0) @Nullable Object message) {
      return message == null ? null : DirectCall.begin(actor, message);
    }
  }
}
