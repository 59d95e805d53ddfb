package io.causeline.agent.streams;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.fetched.Queries;
import io.causeline.agent.trace.streams.BufferedElements;
import io.causeline.agent.trace.streams.FetchedElements;
import io.causeline.agent.trace.streams.Interpreter;
import io.causeline.agent.trace.streams.ReadySources;
import io.causeline.agent.trace.streams.ResponseBody;
import io.causeline.agent.trace.streams.StreamActor;
import io.causeline.agent.trace.streams.StreamPart;
import io.causeline.agent.trace.streams.StreamPart.Port;
import io.causeline.agent.trace.streams.StreamStage;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Signs;
import io.causeline.recorder.ElementCauses;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Carries each element's causes from stage to stage. Artery's stages are not followed, so there
 * these hooks find an empty field.
 */
public final class ElementHooks {
  private static final String INTERPRETER = "stream.impl.fusing.GraphInterpreter";
  private static final String ACTOR = "stream.impl.fusing.ActorGraphInterpreter";
  private static final String STAGE = "stream.stage.GraphStageLogic";
  private static final String EMITTING = STAGE + "$EmittingSingle";
  private static final String SUB_INLET = STAGE + "$SubSinkInlet";
  private static final String SUB_OUTLET = STAGE + "$SubSourceOutlet";
  private static final String SINGLE = "stream.impl.fusing.GraphStages$SingleSource";
  private static final String BUFFER = "stream.impl.FixedSizeBuffer$FixedSizeBuffer";

  private static final String ACKED_SINK = "stream.impl.ActorRefBackpressureSinkStage$$anon$1";

  private ElementHooks() {}

  @Hook(
      in = INTERPRETER,
      method = {"init", "execute"})
  public static final class RunStages {
    @OnMethodEnter
    public static void enter(@This StreamPart interpreter) {
      if (interpreter.causelineFollowed() instanceof StreamActor actor) {
        actor.beginStages();
      }
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This StreamPart interpreter) {
      if (interpreter.causelineFollowed() instanceof StreamActor actor) {
        actor.endStages();
      }
    }
  }

  @Hook(in = INTERPRETER, method = "runAsyncInput")
  public static final class RunCallback {
    @OnMethodEnter
    public static void enter(
        @This StreamPart interpreter,
        @Argument(0) StreamPart logic,
        @Argument(1) @Nullable Object event) {
      RunStages.enter(interpreter);
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.enterOnCallback(event);
      }
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This StreamPart interpreter) {
      RunStages.exit(interpreter);
    }
  }

  @Hook(in = INTERPRETER, method = "processPush")
  public static final class Offer {
    @OnMethodEnter
    public static void enter(
        @This StreamPart interpreter, @Argument(0) StreamPart.Connection connection) {
      if (interpreter.causelineFollowed() != null
          && StreamPart.followed(connection.causelineDownstream()) instanceof StreamStage stage) {
        stage.enter();
      }
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This StreamPart interpreter) {
      if (interpreter.causelineFollowed() instanceof StreamActor actor) {
        actor.leaveStage();
      }
    }
  }

  @Hook(in = INTERPRETER, method = "processPull")
  public static final class Demand {
    @OnMethodEnter
    public static void enter(
        @This StreamPart interpreter, @Argument(0) StreamPart.Connection connection) {
      if (interpreter.causelineFollowed() != null
          && StreamPart.followed(connection.causelineUpstream()) instanceof StreamStage stage) {
        stage.enterOnDemand();
      }
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This StreamPart interpreter) {
      Offer.exit(interpreter);
    }
  }

  @Hook(in = STAGE, method = "grab")
  public static final class Grab {
    @OnMethodExit
    public static void exit(
        @This StreamPart logic,
        @Argument(0) Port inlet,
        @FieldValue("portToConn") Object[] connections) {
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.grab((StreamPart) connections[inlet.causelineIndex()]);
      }
    }
  }

  /** Every journal's plugin makes the framework's envelopes, and pushes them to a stream. */
  @Hook(in = STAGE, method = "push")
  public static final class Push {
    @OnMethodExit
    public static void exit(
        @This StreamPart logic,
        @Argument(0) Port outlet,
        @Argument(1) Object element,
        @FieldValue("inCount") int inlets,
        @FieldValue("portToConn") Object[] connections)
        throws ReflectiveOperationException {
      ElementCauses causes =
          logic.causelineFollowed() instanceof StreamStage stage
              ? stage.push(element)
              : (ElementCauses) logic.causelineFollowed();
      if (Queries.areUsed() && element instanceof Holder && !Interpreter.isFetching(outlet)) {
        causes = FetchedElements.push(element, causes);
      }
      if (causes != null) {
        var connection = (StreamPart.Connection) connections[inlets + outlet.causelineIndex()];
        if (connection.causelineFollowed() instanceof ElementCauses untaken
            && StreamPart.followed(connection.causelineDownstream()) instanceof StreamStage next) {
          next.skip(untaken);
        }
        connection.causelineFollowed(causes);
      }
    }
  }

  /** A stage that emits to an outlet which is not ready leaves the element with a handler. */
  @Hook(in = EMITTING, method = Hook.CONSTRUCTOR)
  public static final class Emit {
    @OnMethodExit
    public static void exit(
        @This StreamPart handler,
        @Argument(0) StreamPart logic,
        @Argument(2) @Nullable Object element) {
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.leaveWith(handler, element);
      }
    }
  }

  @Hook(in = EMITTING, method = "onPull")
  public static final class EmitLater {
    @OnMethodEnter
    public static void enter(@This StreamPart handler) {
      StreamStage stage = handler.causelineFollowed() == null ? null : StreamStage.running();
      if (stage != null) {
        stage.resume(handler);
      }
    }
  }

  @Hook(in = ACTOR + "$BatchingActorInputBoundary", method = "onNext")
  public static final class CrossBoundary {
    @OnMethodEnter
    public static void enter(@This StreamPart logic) {
      if (logic.causelineFollowed() instanceof StreamStage stage
          && !BatchHooks.isSubscriber(logic)) {
        stage.enterOnMessage(null);
      }
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This StreamPart logic) {
      if (logic.causelineFollowed() instanceof StreamStage stage
          && !BatchHooks.isSubscriber(logic)) {
        stage.leaveMessage();
      }
    }
  }

  @Hook(in = ACTOR, method = "registerShell")
  public static final class RunSubstream {
    @OnMethodEnter
    public static void enter(@Argument(0) StreamPart shell) {
      StreamActor.queue(shell);
      ResponseBody.adopt(shell);
    }
  }

  /** A stage takes up the callbacks that came before it started, and queues each anew. */
  @Hook(
      in = {"stream.stage.ConcurrentAsyncCallbackState$Event", "stream.scaladsl.MergeHub$Element"},
      method = "e|elem")
  public static final class TakeGiven {
    @OnMethodExit
    public static void exit(@This Carrier note) {
      StreamActor.takeGiven(note);
    }
  }

  /** A source may set its callback as it starts. */
  @Hook(in = STAGE, method = "beforePreStart")
  public static final class StartStage {
    @OnMethodExit(onThrow = true)
    public static void exit(
        @This StreamPart logic, @FieldValue("_interpreter") StreamPart interpreter) {
      Offer.exit(interpreter);
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.enterOnDemand();
      }
    }
  }

  /** The body of the function that takes an inlet's elements and its end. It is static. */
  @Hook(in = SUB_INLET, method = "$anonfun$_sink$1", neededWith = "!" + Signs.SCALA_3)
  public static final class LeaveSubstream {
    @OnMethodEnter
    public static void enter(@Argument(0) StreamPart inlet) {
      // Only the end can come while an element waits.
      StreamStage stage = inlet.causelineFollowed() == null ? StreamStage.running() : null;
      if (stage != null) {
        stage.arriveAt(inlet);
      }
    }
  }

  /** In Scala 3 that body is not static. */
  @Hook(in = SUB_INLET, method = "$anonfun$2", neededWith = Signs.SCALA_3)
  public static final class LeaveSubstreamOfScala3 {
    @OnMethodEnter
    public static void enter(@This StreamPart inlet) {
      LeaveSubstream.enter(inlet);
    }
  }

  @Hook(in = SUB_INLET, method = "grab")
  public static final class GrabFromSubstream {
    @OnMethodExit
    public static void exit(@This StreamPart inlet) {
      StreamStage stage = StreamStage.running();
      if (stage != null) {
        stage.grab(inlet);
      }
      inlet.causelineFollowed(null);
    }
  }

  @Hook(in = SUB_OUTLET, method = Hook.CONSTRUCTOR)
  public static final class BeginSubstream {
    @OnMethodExit
    public static void exit(@This StreamPart outlet, @Argument(0) StreamPart logic) {
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.leaveWith(outlet, null);
      }
    }
  }

  @Hook(in = SUB_OUTLET, method = "push")
  public static final class PushToSubstream {
    @OnMethodEnter
    public static void enter(@This StreamPart outlet, @FieldValue("$outer") StreamPart logic) {
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.pushTo(outlet);
      }
    }
  }

  @Hook(in = BUFFER, method = "enqueue")
  public static final class Enqueue {
    @OnMethodEnter
    public static void enter(
        @This StreamPart buffer,
        @Argument(0) @Nullable Object element,
        @FieldValue("readIdx") long read,
        @FieldValue("writeIdx") long written) {
      BufferedElements.add(buffer, element, written - read);
    }
  }

  @Hook(in = BUFFER, method = "dequeue")
  public static final class Dequeue {
    @OnMethodExit
    public static void exit(
        @This StreamPart buffer,
        @Return @Nullable Object element,
        @FieldValue("readIdx") long read,
        @FieldValue("writeIdx") long written) {
      if (buffer.causelineFollowed() instanceof BufferedElements known) {
        known.remove(element, written - read);
      }
    }
  }

  @Hook(in = BUFFER, method = "peek")
  public static final class Peek {
    @OnMethodEnter
    public static void enter(
        @This StreamPart buffer,
        @FieldValue("readIdx") long read,
        @FieldValue("writeIdx") long written) {
      if (buffer.causelineFollowed() instanceof BufferedElements known) {
        known.peek(written - read);
      }
    }
  }

  @Hook(in = BUFFER, method = "dropTail")
  public static final class DropLast {
    @OnMethodExit
    public static void exit(@This StreamPart buffer) {
      if (buffer.causelineFollowed() instanceof BufferedElements known) {
        known.dropLast();
      }
    }
  }

  /** This sink keeps its elements in a deque of the JDK's. */
  @Hook(in = ACKED_SINK, method = "onPush", at = "offerLast|offer")
  public static final class KeepForAnswer {
    @OnMethodEnter
    public static void enter(@Argument(0) Collection<?> deque) {
      BufferedElements.addToOwn(deque.size());
    }
  }

  @Hook(in = ACKED_SINK, method = "dequeueAndSend", at = "pollFirst|poll")
  public static final class SendForAnswer {
    @OnMethodEnter
    public static void enter(@Argument(0) Collection<?> deque) {
      BufferedElements.removeFromOwn(deque.size() - 1);
    }
  }

  /** It tells of the end only when it has sent all its elements. */
  @Hook(in = ACKED_SINK, method = "finish")
  public static final class EndForAnswer {
    @OnMethodEnter
    public static void enter() {
      StreamStage stage = StreamStage.running();
      if (stage != null) {
        stage.take(stage.causesOfEnd());
      }
    }
  }

  /** A buffer beyond {@code max-fixed-buffer-size}, which is a billion by default. */
  @Hook(in = "stream.impl.BoundedBuffer", method = "dequeue")
  public static final class DequeueUnknown {
    @OnMethodExit
    public static void exit() {
      StreamStage stage = StreamStage.running();
      if (stage != null) {
        stage.take(ElementCauses.UNKNOWN);
      }
    }
  }

  @Hook(in = "stream.scaladsl.Source$", method = "future")
  public static final class SourceOfFuture {
    @OnMethodEnter
    public static void enter(@Argument(0) @Nullable Object future) {
      ReadySources.makeFrom(future);
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      ReadySources.makeFrom(null);
    }
  }

  @Hook(in = SINGLE, method = Hook.CONSTRUCTOR)
  public static final class MakeSingle {
    @OnMethodExit
    public static void exit(@This Holder source) {
      ReadySources.made(source);
    }
  }

  @Hook(in = SINGLE, method = "elem")
  public static final class TakeSingle {
    @OnMethodEnter
    public static void enter(@This Holder source) {
      ReadySources.take(source);
    }
  }
}
