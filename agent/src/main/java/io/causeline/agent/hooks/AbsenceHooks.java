package io.causeline.agent.hooks;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.actors.Absences;
import io.causeline.agent.trace.actors.BoundSystem;
import io.causeline.agent.trace.actors.Deaths;
import io.causeline.agent.trace.actors.Refusals;
import io.causeline.agent.trace.actors.Selection;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The ways to learn that an actor has stopped, with no watch. */
public final class AbsenceHooks {
  private AbsenceHooks() {}

  /** {@code child} and {@code findChild} come here, for typed actors too. */
  @Hook(in = "actor.dungeon.Children", method = "getChild")
  public static final class FindChild {
    @OnMethodExit
    public static void exit(
        @This Object actorCell, @Argument(0) String name, @Return @Nullable Object child) {
      if (child == null) {
        Absences.noChild(actorCell, name);
      }
    }
  }

  @Hook(in = "actor.dungeon.Children", method = "children")
  public static final class ListChildren {
    @OnMethodExit
    public static void exit(@This Object actorCell) {
      Absences.listChildren((Holder) actorCell);
    }
  }

  @Hook(
      in = {
        "actor.LocalActorRef",
        "actor.RepointableActorRef",
        "actor.EmptyLocalActorRef",
        "actor.FunctionRef"
      },
      method = "isTerminated")
  public static final class FindStopped {
    @OnMethodExit
    public static void exit(@This Object reference, @Return boolean stopped) {
      if (stopped) {
        Absences.stopped(reference);
      }
    }
  }

  @Hook(
      in = {"pattern.AskableActorRef$", "pattern.ExplicitlyAskableActorRef$"},
      method = "internalAsk$extension",
      probed = Probed.CLASSIC)
  public static final class Ask {
    @OnMethodExit
    public static void exit(@Argument(0) @Nullable Object target, @Return Object future) {
      if (target != null) {
        Refusals.asked(target, future);
      }
    }
  }

  /**
   * Pekko 1.1 was compiled with copies of that method in its callers, of which some return the
   * future only in a wrapper. Each copy still calls this method and then the next hook's.
   */
  @Hook(
      in = "pattern.AskableActorRef$",
      method = "recipientTerminatedException",
      neededWith = "pattern.StatusReply")
  public static final class RefuseAsk {
    @OnMethodExit
    public static void exit(@Argument(0) Object target, @Return Throwable exception) {
      Refusals.refuse(target, exception);
    }
  }

  @Hook(in = "scala.concurrent.Future$", method = "failed")
  public static final class FailAtOnce {
    @OnMethodExit
    public static void exit(@Argument(0) @Nullable Throwable exception, @Return Object future) {
      if (exception instanceof TimeoutException) {
        Refusals.bornFailed(future, exception);
      }
    }
  }

  @Hook(in = "actor.typed.scaladsl.AskPattern$PromiseRef", method = "ask")
  public static final class AskTyped {
    @OnMethodExit
    public static void exit(@Argument(0) Object target, @Return Object future) {
      Refusals.asked(target, future);
    }
  }

  @Hook(in = "remote.artery.ArteryTransport", method = "start")
  public static final class TakePort {
    @OnMethodExit
    public static void exit(@This Object transport) {
      BoundSystem.add(transport);
    }
  }

  @Hook(in = "actor.ActorSelection$", method = "deliverSelection")
  public static final class DeliverSelection {
    @OnMethodEnter
    public static void enter(@Argument(0) Object anchor, @Argument(2) Object message) {
      Selection.deliver(anchor, message);
    }
  }

  @Hook(
      in = {"actor.LocalActorRef", "actor.RepointableActorRef"},
      method = "getSingleChild")
  public static final class SelectChild {
    @OnMethodExit
    public static void exit(@This Object parent, @Argument(0) String name) {
      Selection.step(parent, name);
    }
  }

  @Hook(
      in = {"actor.LocalActorRef", "actor.RepointableActorRef"},
      method = "children")
  public static final class SelectChildren {
    @OnMethodExit
    public static void exit(@This Object parent) {
      Selection.step(parent, null);
    }
  }

  @Hook(in = "actor.dungeon.Children", method = "stopFunctionRefs")
  public static final class EndAdapters {
    @OnMethodEnter
    public static void enter(@This Object actorCell) {
      if (((Holder) actorCell).causelineHeld() instanceof TracedActor traced) {
        Deaths.endAdapters(traced);
      }
    }
  }

  /** A message adapter, or a stage's reference, such as that of {@code Source.actorRef}. */
  @Hook(in = "actor.FunctionRef", method = "stop")
  public static final class EndReference {
    @OnMethodEnter
    public static void enter(@This Carrier reference) {
      Deaths.endReference(reference);
    }
  }
}
