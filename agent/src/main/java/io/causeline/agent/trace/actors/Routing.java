package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.core.Frames;
import java.util.List;

/**
 * A typed router or topic is transport only while a message passes none of the application's code.
 */
public final class Routing {
  private static final String TOPICS = "actor.typed.internal.pubsub.";
  private static final List<String> ROUTERS = List.of("actor.typed.internal.routing.", TOPICS);
  private static final String FOR_ADAPTER =
      "actor.typed.internal.AdaptWithRegisteredMessageAdapter";

  /** The interceptors that neither send nor change a message. */
  private static final List<String> PASSIVE =
      List.of(
          "actor.typed.internal.AbstractSupervisor",
          "actor.typed.internal.LogMessagesInterceptor",
          "actor.typed.internal.PoisonPillInterceptor",
          "actor.typed.internal.WithMdcBehaviorInterceptor",
          "actor.typed.internal.adapter.GuardianStopInterceptor");

  private static final ClassFacts<Boolean> ROUTES =
      ClassFacts.from(type -> Framework.startsWithAny(Framework.nameOf(type), ROUTERS));
  private static final ClassFacts<Boolean> ACTS =
      ClassFacts.from(type -> PASSIVE.stream().noneMatch(name -> Framework.isA(type, name)));

  private Routing() {}

  static boolean routes(Class<?> behavior) {
    return ROUTES.get(behavior);
  }

  /** Notes that the running actor puts an interceptor around its behavior. */
  public static void intercept(TracedActor actor, Object interceptor) {
    if (actor.intercepted || !ACTS.get(interceptor.getClass())) {
      return;
    }
    actor.intercepted = true;
    actor.router = null;
    if (!actor.recorded && actor.typed && routes(actor.frameworkClass)) {
      actor.becomeApplications(interceptor.getClass());
      Arrivals.identified(Frames.current().top(), actor);
    }
  }

  /** Who takes this message: the actor, or the router that its set-up has returned. */
  static TracedActor takerOf(TracedActor actor, Object message) {
    TracedActor router = actor.router;
    return router == null || isAdapted(router, message) ? actor : router;
  }

  /** A topic has an adapter of its own, for the receptionist's listings. */
  private static boolean isAdapted(TracedActor router, Object message) {
    return MessageClasses.kindOf(message) == MessageClasses.Kind.ADAPTER
        || (Framework.nameOf(message.getClass()).equals(FOR_ADAPTER)
            && (!Framework.nameOf(router.frameworkClass).startsWith(TOPICS)
                || MessageClasses.isApplications(MessageClasses.unwrap(message))));
  }
}
