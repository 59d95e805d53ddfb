package io.causeline.agent.streams;

import static io.causeline.agent.trace.streams.StreamPart.Connection.IN_CLOSED;
import static io.causeline.agent.trace.streams.StreamPart.Connection.OUT_CLOSED;
import static io.causeline.agent.trace.streams.StreamPart.Connection.PUSHING;

import io.causeline.agent.trace.streams.StreamPart;
import io.causeline.agent.trace.streams.StreamStage;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.recorder.ElementCauses;
import org.jspecify.annotations.Nullable;

/** Carries the causes of a stream's end from stage to stage. A failure is such an end. */
public final class EndHooks {
  private static final String INTERPRETER = "stream.impl.fusing.GraphInterpreter";

  private static final ElementCauses OF_FAILURE = ElementCauses.unknownBehind("a failure");

  private EndHooks() {}

  public static void close(StreamPart.Connection connection, boolean fails) {
    if ((connection.causelineState() & OUT_CLOSED) == 0
        && StreamPart.followed(connection.causelineDownstream()) instanceof StreamStage) {
      Object upstream = StreamPart.followed(connection.causelineUpstream());
      if (upstream instanceof StreamStage stage) {
        connection.causelineEnd(!fails || stage.failsForInput() ? stage.causesOfEnd() : OF_FAILURE);
      } else {
        connection.causelineEnd(upstream);
      }
    }
  }

  /** The end comes only after the last element, and not to a stage that has cancelled. */
  public static void deliver(StreamPart.Connection connection, ElementCauses end) {
    StreamPart logic = connection.causelineDownstream();
    if ((connection.causelineState() & (PUSHING | IN_CLOSED)) == 0
        && logic != null
        && logic.causelineFollowed() instanceof StreamStage stage) {
      stage.enterOnEnd(logic, connection, end);
    }
  }

  @Hook(
      in = INTERPRETER,
      method = {"complete", "fail"})
  public static final class Close {
    @OnMethodEnter
    public static void enter(
        @Argument(0) StreamPart.Connection connection, @MethodName String method) {
      close(connection, method.equals("fail"));
    }
  }

  @Hook(in = INTERPRETER, method = "processEvent")
  public static final class Deliver {
    @OnMethodEnter
    public static void enter(@Argument(0) StreamPart.Connection connection) {
      if (connection.causelineEnd() instanceof ElementCauses end) {
        deliver(connection, end);
      }
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @This StreamPart interpreter, @Argument(0) StreamPart.Connection connection) {
      if (connection.causelineEnd() != null) {
        ElementHooks.Offer.exit(interpreter);
      }
    }
  }

  @Hook(
      in = "stream.impl.fusing.ActorGraphInterpreter$BatchingActorInputBoundary",
      method = "onComplete")
  public static final class CrossBoundary {
    @OnMethodEnter
    public static void enter(@This StreamPart logic) {
      if (logic.causelineFollowed() instanceof StreamStage stage
          && !BatchHooks.isSubscriber(logic)) {
        stage.enterOnLastMessage();
      }
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This StreamPart logic) {
      ElementHooks.CrossBoundary.exit(logic);
    }
  }

  /** A callback takes the end to the substream, with the causes that are in hand. */
  @Hook(in = "stream.stage.GraphStageLogic$SubSourceOutlet", method = "complete")
  public static final class EndSubstream {
    @OnMethodEnter
    public static @Nullable ElementCauses enter(@FieldValue("$outer") StreamPart logic) {
      return logic.causelineFollowed() instanceof StreamStage stage ? stage.takeEnd() : null;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @FieldValue("$outer") StreamPart logic, @Enter @Nullable ElementCauses before) {
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.take(before);
      }
    }
  }
}
