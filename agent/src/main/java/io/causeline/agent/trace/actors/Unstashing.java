package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Watched;
import java.util.function.Function;

/**
 * Watches the function with which an actor wraps what it unstashes. Its result is what may then be
 * stashed again or go to dead letters, and so must be known as the message in hand.
 */
public final class Unstashing {
  private static final String SCALA_FUNCTION = "scala.Function1";

  private Unstashing() {}

  /** A stand-in for the argument {@code wrap} of the buffer's method with this signature. */
  public static Object watch(Object buffer, String signature, Object wrap)
      throws ClassNotFoundException {
    Class<?> type = wrap.getClass();
    // The framework passes only the identity, or on a Java function that is watched already.
    if (Framework.owns(type) || type.getName().startsWith("scala.$less$colon$less")) {
      return wrap;
    }
    ClassLoader loader = buffer.getClass().getClassLoader();
    Class<?> function =
        signature.contains(SCALA_FUNCTION)
            ? Class.forName(SCALA_FUNCTION, false, loader)
            : Function.class;
    return Watched.function(function, wrap, Unstashing::note, failure -> {});
  }

  private static void note(Object wrapped) {
    Activation activation = Frames.current().top().activation();
    if (activation != null) {
      activation.deliver(wrapped);
    }
  }
}
