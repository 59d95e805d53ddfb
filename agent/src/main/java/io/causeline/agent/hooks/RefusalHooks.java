package io.causeline.agent.hooks;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.actors.SpawnAttempt;
import io.causeline.agent.trace.tasks.Breaker;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Calls that the framework may refuse for what another has done: spawns and circuit breakers. */
public final class RefusalHooks {
  private static final String BREAKER = "pattern.CircuitBreaker";
  private static final String CLOSED = BREAKER + "$Closed$";
  private static final String HALF_OPEN = BREAKER + "$HalfOpen$";
  private static final String OPEN = BREAKER + "$Open$";
  private static final String STATE = "_currentStateDoNotCallMeDirectly";

  private RefusalHooks() {}

  @Hook(in = "actor.dungeon.Children", method = "makeChild", probed = Probed.CLASSIC)
  public static final class TrySpawn {
    @OnMethodEnter
    public static @Nullable SpawnAttempt enter(
        @Argument(0) Holder parent, @Argument(2) String name) {
      return SpawnAttempt.begin(parent, name);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @Enter @Nullable SpawnAttempt attempt,
        @Return @Nullable Object child,
        @Thrown @Nullable Throwable failure) {
      if (attempt != null) {
        attempt.end(child, failure);
      }
    }
  }

  @Hook(in = "actor.dungeon.Children", method = "reserveChild", probed = Probed.CLASSIC)
  public static final class ReserveName {
    @OnMethodExit
    public static void exit(@This Object parent, @Argument(0) String name) {
      SpawnAttempt.reserved(parent, name);
    }
  }

  @Hook(in = BREAKER, method = Hook.CONSTRUCTOR)
  public static final class MakeBreaker {
    @OnMethodExit
    public static void exit(@This Holder breaker) {
      if (breaker.causelineHeld() == null) {
        breaker.causelineHold(new Breaker(breaker));
      }
    }
  }

  @Hook(
      in = {CLOSED, HALF_OPEN, OPEN},
      method = "invoke",
      arity = 2)
  public static final class CallThroughBreaker {
    @OnMethodEnter
    public static void enter(@This Object state, @FieldValue("$outer") Holder breaker) {
      ((Breaker) Objects.requireNonNull(breaker.causelineHeld())).called(state);
    }
  }

  @Hook(
      in = BREAKER,
      method = {"isClosed", "isHalfOpen", "isOpen"})
  public static final class AskBreaker {
    @OnMethodEnter
    public static Object enter(@FieldValue(STATE) Object state) {
      return state;
    }

    @OnMethodExit
    public static void exit(
        @MethodName String question,
        @Return boolean answer,
        @Enter Object before,
        @FieldValue(STATE) Object after) {
      Breaker.answered(question, answer, before, after);
    }
  }

  @Hook(
      in = HALF_OPEN,
      method = {"callSucceeds", "callFails"})
  public static final class DecideBreaker {
    @OnMethodEnter
    public static void enter(@This Object state, @MethodName String result) {
      Breaker.decide(state, result.equals("callSucceeds"));
    }
  }

  @Hook(
      in = {CLOSED, HALF_OPEN, OPEN},
      method = "_enter")
  public static final class ChangeBreaker {
    @OnMethodEnter
    public static void enter(@This Object state) {
      Breaker.entered(state);
    }
  }

  @Hook(
      in = BREAKER,
      method = {
        "addOnOpenListener",
        "addOnHalfOpenListener",
        "addOnCloseListener",
        "addOnCallSuccessListener",
        "addOnCallFailureListener",
        "addOnCallTimeoutListener",
        "addOnCallBreakerOpenListener"
      })
  public static final class ListenToBreaker {
    @OnMethodEnter
    public static void enter(@This Holder breaker, @MethodName String method) {
      // The constructor adds those of its telemetry, which come with the breaker.
      if (breaker.causelineHeld() instanceof Breaker notes) {
        notes.listen(Breaker.eventOf(method));
      }
    }
  }

  @Hook(
      in = BREAKER,
      method = {
        "notifyCallSuccessListeners",
        "notifyCallFailureListeners",
        "notifyCallTimeoutListeners"
      })
  public static final class TellOfCall {
    @OnMethodEnter
    public static void enter(@This Holder breaker, @MethodName String method) {
      if (breaker.causelineHeld() instanceof Breaker notes && notes.hasListeners()) {
        notes.tell(Breaker.eventOf(method));
      }
    }
  }
}
