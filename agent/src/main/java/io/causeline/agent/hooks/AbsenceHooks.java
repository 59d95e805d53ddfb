package io.causeline.agent.hooks;

import io.causeline.agent.trace.Absences;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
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
      in = {"actor.LocalActorRef", "actor.RepointableActorRef"},
      method = "isTerminated")
  public static final class FindStopped {
    @OnMethodExit
    public static void exit(@This Object reference, @Return boolean stopped) {
      if (stopped) {
        Absences.stopped(reference);
      }
    }
  }

  @Hook(in = "scala.concurrent.Future$", method = "failed")
  public static final class FailAtOnce {
    @OnMethodExit
    public static void exit(@Argument(0) Object failure, @Return Object future) {
      if (future instanceof Noted noted) {
        Absences.failedAtOnce(noted, failure);
      }
    }
  }
}
