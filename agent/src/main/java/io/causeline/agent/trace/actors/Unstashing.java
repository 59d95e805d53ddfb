package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Stashed;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.tasks.Watched;
import java.util.function.Function;

/** What becomes of the messages that a typed actor unstashes. */
public final class Unstashing {
  private static final String SCALA_FUNCTION = "scala.Function1";

  private Unstashing() {}

  /**
   * A stand-in for the argument {@code wrap} of the buffer's method with this signature. Its result
   * may be stashed again or go to dead letters, and so must be known as the message in hand.
   */
  public static Object watch(Object buffer, String signature, Object wrap)
      throws ClassNotFoundException {
    Class<?> type = wrap.getClass();
    // The framework passes only the identity, or on a Java function that is watched already.
    if (Framework.owns(type) || type.getName().startsWith("scala.$less$colon$less")) {
      return wrap;
    }
    Activation activation = Frames.current().top().activation();
    if (activation != null) {
      activation.wrapsUnstashed = true;
    }
    ClassLoader loader = buffer.getClass().getClassLoader();
    Class<?> function =
        signature.contains(SCALA_FUNCTION)
            ? Class.forName(SCALA_FUNCTION, false, loader)
            : Function.class;
    return Watched.function(function, wrap, Unstashing::note);
  }

  /** Takes up a message that leaves its stash. If a router gets it, that is transport. */
  public static void resume(Stashed node) {
    Frame frame = Frames.current().top();
    TracedActor router = frame.traced == null ? null : frame.traced.router;
    if (router != null && frame.activation() != null && !frame.activation.wrapsUnstashed) {
      frame = frame.stack.next().push(Frame.Mode.FRAMEWORK, Frame.Relays.SAME);
      frame.traced = router;
    }
    frame.resume(node);
  }

  /** Ends that transport, if there is one. */
  public static void endRouting() {
    Frame top = Frames.current().top();
    TracedActor host = top.isFrameworks() ? top.stack.below(top).traced : null;
    if (host != null && host.router != null && host.router == top.traced) {
      Frame.leave(top);
    }
  }

  private static void note(Object wrapped) {
    Activation activation = Frames.current().top().activation();
    if (activation != null) {
      activation.deliver(wrapped);
    }
  }
}
