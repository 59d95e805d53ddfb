package io.causeline.agent.streams;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.streams.HandOvers;
import io.causeline.agent.trace.streams.StreamActor;
import io.causeline.agent.trace.streams.StreamPart;
import io.causeline.agent.trace.streams.StreamStage;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import org.jspecify.annotations.Nullable;

/**
 * Pekko 2 sends one message for many things: the elements that cross an asynchronous boundary, and
 * the messages to a stage's actor. So each of them travels wrapped, with a stamp of its own.
 */
public final class BatchHooks {
  private static final String ACTOR = "stream.impl.fusing.ActorGraphInterpreter";
  private static final String INPUT = ACTOR + "$BatchingActorInputBoundary";
  private static final String BATCH = ACTOR + "$OnNextBatch";
  private static final String STAGES_QUEUE = "stream.stage.GraphStageLogic$StageActor$LazyDispatch";

  private static final ClassFacts<Boolean> SUBSCRIBES =
      ClassFacts.from(type -> Framework.isA(type, ACTOR + "$BoundarySubscriber"));

  private BatchHooks() {}

  /** Whether a boundary's {@code onNext} and {@code onComplete} run on the sender's thread. */
  static boolean isSubscriber(StreamPart boundary) {
    return SUBSCRIBES.get(boundary.getClass());
  }

  @Hook(in = ACTOR + "$ActorOutputBoundary", method = "enqueueBatchElement", neededWith = BATCH)
  public static final class JoinBatch {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Object enter(@Argument(0) @Nullable Object element) {
      return StreamActor.running() == null ? null : HandOvers.wrap(element);
    }
  }

  @Hook(in = INPUT, method = "receiveNext", neededWith = BATCH)
  public static final class LeaveBatch {
    /** It cannot fail, or the wrapper would reach the application. */
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Object enter(@This StreamPart logic, @Argument(0) Object given) {
      Object element = HandOvers.contentOf(given);
      try {
        if (logic.causelineFollowed() instanceof StreamStage stage) {
          boolean stamped = element != given && !Stamps.isBlank((Carrier) given);
          stage.enterOnMessage(stamped ? StreamActor.causesOf((Carrier) given) : null);
        }
      } catch (Throwable failure) {
        Frames.hookFailed(failure);
      }
      return element;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This StreamPart logic) {
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.leaveMessage();
      }
    }
  }

  @Hook(in = INPUT, method = "receiveComplete", neededWith = BATCH)
  public static final class EndAfterBatches {
    @OnMethodEnter
    public static void enter(@This StreamPart logic) {
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.enterOnLastMessage();
      }
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This StreamPart logic) {
      LeaveBatch.exit(logic);
    }
  }

  @Hook(in = STAGES_QUEUE, method = "apply", arity = 1, at = "add")
  public static final class TellStage {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Object enter(@Argument(1) @Nullable Object message) {
      return HandOvers.wrap(message);
    }
  }

  /** Other stages run between two messages. */
  @Hook(in = STAGES_QUEUE, method = "drain", at = "poll")
  public static final class StageHears {
    @OnMethodEnter
    public static void enter(@FieldValue("interpreter") StreamPart interpreter) {
      if (interpreter.causelineFollowed() instanceof StreamActor actor) {
        actor.beginStages();
        actor.leaveStage();
      }
    }

    /** It cannot fail, or the wrapper would reach the application. */
    @OnMethodExit(replacesResult = true)
    public static @Nullable Object exit(
        @FieldValue("logic") StreamPart logic, @Return @Nullable Object taken) {
      Object message = HandOvers.unwrap(taken);
      try {
        if (message != null && logic.causelineFollowed() instanceof StreamStage stage) {
          stage.enterOnDemand();
        }
      } catch (Throwable failure) {
        Frames.hookFailed(failure);
      }
      return message;
    }
  }
}
