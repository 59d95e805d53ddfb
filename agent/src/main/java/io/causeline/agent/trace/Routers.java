package io.causeline.agent.trace;

import java.util.List;

/** Tells the behaviors of typed routers and topics by their classes. */
public final class Routers {
  private static final String TOPICS = "actor.typed.internal.pubsub.";
  private static final List<String> ROUTERS = List.of("actor.typed.internal.routing.", TOPICS);
  private static final ClassFacts<Boolean> ROUTES =
      ClassFacts.from(type -> Framework.startsWithAny(Framework.nameOf(type), ROUTERS));

  private Routers() {}

  public static boolean routes(Class<?> behavior) {
    return ROUTES.get(behavior);
  }

  public static boolean isTopic(Class<?> behavior) {
    return Framework.nameOf(behavior).startsWith(TOPICS);
  }
}
