package io.causeline.agent.streams;

import io.causeline.agent.hooks.Leaves;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Quiet;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.streams.HandOvers;
import io.causeline.agent.trace.streams.ServedConnection;
import io.causeline.agent.trace.streams.StreamActor;
import io.causeline.agent.trace.streams.StreamPart;
import io.causeline.agent.trace.streams.StreamStage;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Signs;
import org.jspecify.annotations.Nullable;

/**
 * The places where streams pass an element or their end through shared memory, and send a message
 * only to wake a sleeper. Elements are wrapped only where one class both takes and returns them.
 */
public final class StreamHooks {
  private static final String EARLY_EVENT = "stream.stage.ConcurrentAsyncCallbackState$Event";
  private static final String MERGED = "stream.scaladsl.MergeHub$Element";
  private static final String MERGE_LEFT = "stream.scaladsl.MergeHub$Deregister";
  private static final String MERGE = "stream.scaladsl.MergeHub$MergedSourceLogic";
  private static final String STAGE = "stream.stage.GraphStageLogic";
  private static final String QUEUE_END = "stream.impl.BoundedSourceQueueStage$Done";
  private static final String BROADCAST_END = "stream.scaladsl.BroadcastHub$Closed";
  private static final String PARTITION_END = "stream.scaladsl.PartitionHub$Internal$Closed";
  private static final String SUB_SOURCE = "stream.impl.fusing.SubSource";
  private static final String SUB_SINK = "stream.impl.fusing.SubSink";
  private static final String SWITCH = "stream.TerminationSignal";
  private static final String PROCESSOR = "stream.impl.VirtualProcessor";
  private static final String PUBLISHER = "stream.impl.ActorPublisher";
  private static final String FAN_OUT = "stream.impl.FanoutPublisherBridgePublisher";
  private static final String OUTPUT =
      "stream.impl.fusing.ActorGraphInterpreter$OutputBoundaryPublisher";
  private static final String BROADCAST = "stream.scaladsl.BroadcastHub$BroadcastSinkLogic";
  private static final String PARTITION =
      "stream.scaladsl.PartitionHub$Internal$PartitionQueueImpl";
  private static final String BOUNDED = "dispatch.AbstractBoundedNodeQueue";

  private static final String RESULT = "stream.impl.fusing.MapAsync$Holder";
  private static final String PARTITIONED_RESULT = "stream.MapAsyncPartitioned$Holder";
  private static final String CONCATENATED_RESULT =
      "stream.impl.fusing.FlattenConcat$InflightPendingFutureSource";
  private static final String FLATTENED_RESULT =
      "stream.impl.fusing.InflightSources$InflightPendingFutureSource";

  private StreamHooks() {}

  /** A future's callback leaves its result where the stream may find it before it is woken. */
  @Hook(
      in = {RESULT, PARTITIONED_RESULT, CONCATENATED_RESULT, FLATTENED_RESULT},
      method = "apply",
      first = "Try")
  public static final class LeaveResult {
    @OnMethodEnter
    public static void enter(@This Carrier result) {
      HandOvers.give(result);
    }
  }

  /** Pekko 2 has inlined {@code setElem}. */
  @Hook(in = RESULT, method = "elem_$eq")
  public static final class PlaceResult {
    @OnMethodEnter
    public static void enter(@Argument(0) Object result) {
      StreamStage stage = StreamStage.running();
      if (stage != null && stage.result != null) {
        stage.result.fill(result);
      }
    }
  }

  @Hook(
      in = {RESULT, PARTITIONED_RESULT, CONCATENATED_RESULT, FLATTENED_RESULT},
      method = {
        "Holder#elem|out",
        "FutureSource#next",
        "FutureSource#isClosed",
        "FutureSource#failure"
      })
  public static final class FindResult {
    @OnMethodExit
    public static void exit(@This Carrier result, @MethodName String method) {
      HandOvers.take(result);
      StreamStage stage = method.equals("next") ? StreamStage.running() : null;
      if (stage != null) {
        stage.takeResult(result);
      }
    }
  }

  @Hook(
      in = {EARLY_EVENT, MERGED, MERGE_LEFT, QUEUE_END, BROADCAST_END, PARTITION_END},
      method = Hook.CONSTRUCTOR)
  public static final class MakeNote {
    @OnMethodExit
    public static void exit(@This Carrier note) {
      HandOvers.give(note);
    }
  }

  /** An end that comes before anybody listens is left for whoever comes. */
  @Hook(
      in = {SUB_SOURCE, SUB_SINK, SWITCH, PROCESSOR, PUBLISHER, FAN_OUT, OUTPUT, BROADCAST},
      method = {
        "SubSource#completeSubstream",
        "SubSource#failSubstream",
        "SubSink#cancelSubstream",
        "TerminationSignal#tryComplete",
        "VirtualProcessor#onComplete",
        "VirtualProcessor#onError",
        "Publisher#shutdown",
        "BroadcastSinkLogic#complete"
      })
  public static final class End {
    @OnMethodEnter
    public static void enter(@This Carrier shared) {
      HandOvers.give(shared);
    }
  }

  @Hook(
      in = {
        EARLY_EVENT,
        MERGED,
        MERGE_LEFT,
        QUEUE_END,
        BROADCAST_END,
        PARTITION_END,
        SUB_SOURCE,
        SUB_SINK,
        SWITCH
      },
      method = "e|id|result|failure|status|createListener")
  public static final class ReadNote {
    @OnMethodExit
    public static void exit(@This Carrier note) {
      HandOvers.take(note);
    }
  }

  @Hook(
      in = {PROCESSOR, PUBLISHER, FAN_OUT, OUTPUT},
      method = {"subscribe", "Publisher#reportSubscribeFailure"})
  public static final class SubscribeLate {
    @OnMethodEnter
    public static void enter(@This Carrier shared) {
      HandOvers.take(shared);
    }
  }

  /** From here on a stage refuses callbacks, and a hub turns producers away. */
  @Hook(
      in = {STAGE, MERGE},
      method = {"GraphStageLogic#afterPostStop", "postStop"})
  public static final class StopStage {
    @OnMethodEnter
    public static void enter(@This Carrier stage) {
      HandOvers.give(stage);
    }
  }

  /** The body of a function, which is static. */
  @Hook(
      in = MERGE,
      method = "drainingCallback$1",
      arity = 2,
      neededWith = "stream.scaladsl.MergeHub$DrainingControl !" + Signs.SCALA_3)
  public static final class Drain {
    @OnMethodEnter
    public static void enter(@Argument(0) Carrier hub) {
      HandOvers.give(hub);
    }
  }

  /** Scala 3 calls that body {@code $init$$$anonfun$3}, and it is not static. */
  @Hook(in = MERGE, method = "anonfun$3", arity = 1, neededWith = Signs.SCALA_3)
  public static final class DrainOfScala3 {
    @OnMethodEnter
    public static void enter(@This Carrier hub) {
      Drain.enter(hub);
    }
  }

  @Hook(in = STAGE + "$ConcurrentAsyncCallback", method = "invokeWithFeedback")
  public static final class CallStopped {
    @OnMethodExit
    public static void exit(@FieldValue("$outer") Carrier stage, @Return Object feedback) {
      HandOvers.explain(feedback, stage);
    }
  }

  @Hook(
      in = MERGE,
      method = {"isShuttingDown", "isDraining"})
  public static final class FeedLate {
    @OnMethodExit
    public static void exit(@This Carrier hub, @Return boolean closed) {
      if (closed) {
        HandOvers.take(hub);
      }
    }
  }

  /** A stage's reference, such as that of {@code Source.actorRef}, can be watched. */
  @Hook(in = "actor.FunctionRef", method = "sendTerminated", arity = 2)
  public static final class TellWatcher extends Leaves {
    @OnMethodEnter
    public static Frame enter(@This Carrier reference) {
      return Frame.relay(reference);
    }
  }

  @Hook(in = BROADCAST, method = "publish")
  public static final class Broadcast {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Object enter(@Argument(0) @Nullable Object element) {
      return HandOvers.wrap(element);
    }
  }

  @Hook(in = PARTITION, method = "offer")
  public static final class Partition {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Object enter(@Argument(1) @Nullable Object element) {
      return HandOvers.wrap(element);
    }
  }

  /** A bounded mailbox uses this queue too. */
  @Hook(in = BOUNDED, method = "add")
  public static final class Offer {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Object enter(
        @This Object queue, @Argument(0) @Nullable Object element) {
      boolean ofStream = Framework.nameOf(queue.getClass()).startsWith("stream.");
      return ofStream ? HandOvers.wrap(element) : element;
    }
  }

  @Hook(
      in = {PARTITION, BOUNDED},
      method = "poll")
  public static final class Poll {
    @OnMethodExit(replacesResult = true)
    public static @Nullable Object exit(@Return @Nullable Object taken) {
      return HandOvers.unwrap(taken);
    }
  }

  /** The hub's end is the only thing in it that is not wrapped. */
  @Hook(in = BROADCAST, method = "poll")
  public static final class PollBroadcast {
    @OnMethodExit(replacesResult = true)
    public static @Nullable Object exit(@This Carrier hub, @Return @Nullable Object taken) {
      Object element = HandOvers.unwrap(taken);
      if (taken != null && element == taken) {
        HandOvers.take(hub);
      }
      return element;
    }
  }

  /** A callback that happens to run on the stream's own thread sends it no message. */
  @Hook(in = "stream.impl.fusing.ActorGraphInterpreter", method = "enqueueToShortCircuit")
  public static final class ShortCircuit {
    @OnMethodEnter
    public static void enter(@This Quiet actor, @Argument(0) Object event) {
      if (actor.causelineQuiet()
          || Frames.isThreadIdle()
          || ServedConnection.passBetweenParts(event)) {
        return;
      }
      HandOvers.giveUnlessInStep(event);
      if (event instanceof StreamPart input) {
        StreamActor.queue(input);
      }
    }
  }

  @Hook(in = "stream.impl.fusing.GraphInterpreterShell$AsyncInput", method = "execute")
  public static final class TakeInput {
    @OnMethodEnter
    public static void enter(@This Carrier input, @FieldValue("logic") StreamPart stage) {
      HandOvers.take(input);
      if (stage.causelineFollowed() instanceof StreamStage) {
        StreamActor.expect((StreamPart) input);
      }
    }
  }
}
