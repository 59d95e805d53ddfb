package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Promises;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.Stamp;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The framework's answers that an actor is gone: an ask that fails at once, and an empty {@code
 * ActorIdentity}. Such an answer is caused by its request, and only comes after the end. The order
 * lies on the answer itself, so one that nobody reads orders nothing.
 */
public final class Refusals {
  private record Refusal(Object target, Throwable exception) {}

  /** Kept only from one of the framework's calls to its very next. */
  private static final ThreadLocal<@Nullable Refusal> IN_HAND = new ThreadLocal<>();

  private Refusals() {}

  /** Notes the exception with which the framework is about to refuse an ask. */
  public static void refuse(Object target, Throwable exception) {
    IN_HAND.set(new Refusal(target, exception));
  }

  /** Notes a future that is born failed with a time-out. It may be that of such an ask. */
  @DontInline
  @SuppressWarnings("ReferenceEquality")
  public static void bornFailed(Object future, Throwable exception) {
    Refusal refusal = IN_HAND.get();
    IN_HAND.remove();
    if (refusal != null && refusal.exception == exception) {
      asked(refusal.target, future);
    }
  }

  /** Notes the future that an ask returns. */
  @DontInline
  public static void asked(Object target, Object future) {
    if (future instanceof Noted noted
        && Promises.hasFailed(future)
        && noted.causelineOutcome() == null) {
      failedAtOnce(target, noted);
    }
  }

  @DontInline
  private static void failedAtOnce(Object target, Noted future) {
    // An ask with no time to wait fails at once too, but with another exception.
    boolean refused = Reflect.call(future, "value", "get", "exception") instanceof TimeoutException;
    Gone gone = refused ? Gone.of(classic(target)) : null;
    if (gone != null) {
      OwnCarrier answer = new OwnCarrier();
      Frames.current().top().sendBuiltIn(BuiltIn.COMPLETION, answer);
      putAfter(gone, answer);
      future.causelineNote(new Completion(answer.record, answer.tick, 0, null, "", null));
    }
  }

  private static Object classic(Object target) {
    return switch (Framework.nameOf(target.getClass())) {
      case "actor.typed.internal.adapter.ActorRefAdapter" -> Reflect.call(target, "classicRef");
      case "actor.typed.internal.adapter.ActorSystemAdapter" ->
          Reflect.call(target, "classicSystem", "guardian");
      default -> target;
    };
  }

  /** Turns the stamp of a request into that of its answer, which a strand of its own sends. */
  static void putAfter(Gone gone, OwnCarrier request) {
    if (Stamp.isRecord(request.record) || Stamps.hasNoPast(request.record, request.tick)) {
      Context context = Frames.current().context;
      Node.recorder()
          .gone()
          .answer(context, request.record, request.tick, () -> gone.record(context, true));
      request.causelineCarry(context.stampId(), context.stampBits(), request.payload);
    }
  }
}
