package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Routers;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.jit.DontInline;
import java.util.List;

/**
 * A typed router or topic is transport only while a message passes none of the application's code.
 */
public final class Routing {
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

  // For behaviors and interceptors, which a typed actor makes anew for each message.
  private static final int A_ROUTER = 1;
  private static final int IS_PASSIVE = 2;
  private static final ClassBits TRAITS =
      ClassFacts.bits(
          type ->
              (Routers.routes(type) ? A_ROUTER : 0)
                  | (PASSIVE.stream().anyMatch(name -> Framework.isA(type, name))
                      ? IS_PASSIVE
                      : 0));

  private Routing() {}

  /** Notes a behavior object that the running actor has made. */
  @DontInline
  public static void made(Object behavior) {
    TracedActor actor = Lane.runningTraced();
    if (actor != null && ((TRAITS.of(behavior) & A_ROUTER) != 0 || actor.isTypePending())) {
      actor.refine(behavior.getClass());
    }
  }

  /** Notes that the running actor puts an interceptor around its behavior. */
  @DontInline
  public static void intercept(Object interceptor) {
    TracedActor actor = (TRAITS.of(interceptor) & IS_PASSIVE) != 0 ? null : Lane.runningTraced();
    if (actor == null || actor.intercepted) {
      return;
    }
    actor.intercepted = true;
    if (!actor.isController()) {
      actor.router = null;
    }
    if (!actor.recorded && actor.typed && Routers.routes(actor.frameworkClass)) {
      actor.becomeApplications(interceptor.getClass());
      Arrivals.identified(Frames.current().top(), actor);
    }
  }

  /** Who takes this message: the actor, or the relay that its set-up has returned. */
  static TracedActor takerOf(TracedActor actor, Object message) {
    TracedActor router = actor.router;
    return router == null || (!router.isController() && isAdapted(router, message))
        ? actor
        : router;
  }

  /** A topic has an adapter of its own, for the receptionist's listings. */
  private static boolean isAdapted(TracedActor router, Object message) {
    return MessageClasses.kindOf(message) == MessageClasses.Kind.ADAPTER
        || (Framework.nameOf(message.getClass()).equals(FOR_ADAPTER)
            && (!Routers.isTopic(router.frameworkClass)
                || MessageClasses.isApplications(MessageClasses.unwrap(message))));
  }
}
