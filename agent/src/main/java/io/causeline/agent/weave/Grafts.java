package io.causeline.agent.weave;

import io.causeline.agent.trace.ActorHolder;
import io.causeline.agent.trace.Adapter;
import io.causeline.agent.trace.Callback;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.FrameBuffer;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.Outcomes;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.SetUp;
import io.causeline.agent.trace.StampedDeque;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.function.UnaryOperator;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.implementation.FieldAccessor;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.implementation.InvokeDynamic;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.matcher.ElementMatchers;

/** The fields that the agent adds to the framework's classes. None is added to a user's message. */
final class Grafts {
  private static final int HIDDEN = Modifier.TRANSIENT | Opcodes.ACC_SYNTHETIC;

  static final Map<String, UnaryOperator<DynamicType.Builder<?>>> BY_CLASS =
      Map.ofEntries(
          Map.entry("dispatch.Envelope", type -> parcel(type, "message")),
          Map.entry("util.MessageBuffer$Node", type -> parcel(type, "message")),
          Map.entry("actor.typed.internal.StashBufferImpl$Node", type -> parcel(type, "message")),
          Map.entry("remote.artery.ReusableOutboundEnvelope", type -> parcel(type, "_message")),
          Map.entry("remote.artery.ReusableInboundEnvelope", type -> parcel(type, "_message")),
          Map.entry("dispatch.sysmsg.DeathWatchNotification", Grafts::carrier),
          Map.entry("remote.artery.EnvelopeBuffer", type -> type.implement(FrameBuffer.class)),
          Map.entry("dispatch.sysmsg.Terminate", Grafts::carrier),
          Map.entry("dispatch.sysmsg.Failed", Grafts::carrier),
          Map.entry("dispatch.sysmsg.Recreate", Grafts::carrier),
          Map.entry("dispatch.sysmsg.Resume", Grafts::carrier),
          Map.entry("persistence.AtLeastOnceDelivery$Internal$Delivery", Grafts::carrier),
          Map.entry("persistence.Eventsourced$AsyncHandlerInvocation", Grafts::carrier),
          Map.entry("persistence.Eventsourced$StashingHandlerInvocation", Grafts::carrier),
          Map.entry("actor.ActorCell", Grafts::actor),
          Map.entry("java.util.concurrent.ForkJoinWorkerThread", Grafts::holder),
          Map.entry("actor.RepointableActorRef", Grafts::holder),
          Map.entry("remote.artery.Association", Grafts::holder),
          Map.entry("scala.concurrent.impl.Promise$Transformation", Grafts::callback),
          Map.entry("scala.concurrent.impl.Promise$DefaultPromise", Grafts::outcome),
          Map.entry("stream.stage.ConcurrentAsyncCallbackState$Event", Grafts::carrier),
          Map.entry("stream.scaladsl.MergeHub$Element", Grafts::carrier),
          Map.entry("stream.scaladsl.MergeHub$Deregister", Grafts::carrier),
          Map.entry("stream.impl.BoundedSourceQueueStage$Done", Grafts::carrier),
          Map.entry("stream.scaladsl.BroadcastHub$Closed", Grafts::carrier),
          Map.entry("stream.scaladsl.PartitionHub$Internal$Closed", Grafts::carrier),
          Map.entry("stream.impl.fusing.SubSource", Grafts::carrier),
          Map.entry("stream.impl.fusing.SubSink", Grafts::carrier),
          Map.entry("stream.TerminationSignal", Grafts::carrier),
          Map.entry("stream.impl.VirtualProcessor", Grafts::carrier),
          Map.entry("stream.impl.ActorPublisher", Grafts::carrier),
          Map.entry(
              "stream.impl.fusing.ActorGraphInterpreter$OutputBoundaryPublisher", Grafts::carrier),
          Map.entry("stream.scaladsl.BroadcastHub$BroadcastSinkLogic", Grafts::carrier),
          Map.entry("stream.impl.fusing.MapAsync$Holder", Grafts::carrier),
          Map.entry("stream.impl.fusing.GraphInterpreterShell$AsyncInput", Grafts::carrier),
          Map.entry("stream.MapAsyncPartitioned$Holder", Grafts::carrier),
          Map.entry(
              "stream.impl.fusing.FlattenConcat$InflightPendingFutureSource", Grafts::carrier),
          Map.entry("stream.impl.io.InputStreamSinkStage", Grafts::stampedDeque),
          Map.entry("testkit.TestKitBase", Grafts::stampedDeque),
          Map.entry("actor.testkit.typed.internal.TestProbeImpl", Grafts::stampedDeque),
          Map.entry("java.util.concurrent.ForkJoinTask$RunnableExecuteAction", Grafts::adapter),
          Map.entry("java.util.concurrent.ForkJoinTask$AdaptedRunnableAction", Grafts::adapter),
          Map.entry("java.util.concurrent.ForkJoinTask", Grafts::outcome),
          Map.entry("java.util.concurrent.FutureTask", Grafts::outcome),
          Map.entry("java.util.concurrent.CompletableFuture", Grafts::outcome));

  private Grafts() {}

  private static DynamicType.Builder<?> carrier(DynamicType.Builder<?> type) {
    DynamicType.Builder<?> result = type.implement(Carrier.class);
    result = property(result, "causelineRecord", long.class);
    result = property(result, "causelineTick", long.class);
    result = property(result, "causelinePayload", Object.class);
    return result
        .defineMethod("causelineCarry", void.class, Modifier.PUBLIC)
        .withParameters(long.class, long.class, Object.class)
        .intercept(
            setter("causelineRecord", 0)
                .andThen(setter("causelineTick", 1))
                .andThen(setter("causelinePayload", 2)));
  }

  private static DynamicType.Builder<?> parcel(DynamicType.Builder<?> type, String messageField) {
    return carrier(type)
        .implement(Parcel.class)
        .defineMethod("causelineMessage", Object.class, Modifier.PUBLIC)
        .intercept(FieldAccessor.ofField(messageField));
  }

  private static DynamicType.Builder<?> holder(DynamicType.Builder<?> type) {
    return property(type.implement(Holder.class), "causelineHeld", Object.class)
        .defineMethod("causelineHold", void.class, Modifier.PUBLIC)
        .withParameters(Object.class)
        .intercept(setter("causelineHeld", 0));
  }

  private static DynamicType.Builder<?> outcome(DynamicType.Builder<?> type) {
    return property(type.implement(Noted.class), "causelineMaker", long.class)
        .defineMethod("causelineMadeBy", void.class, Modifier.PUBLIC)
        .withParameters(long.class)
        .intercept(setter("causelineMaker", 0))
        .defineField(Outcomes.FIELD, Object.class, Modifier.PUBLIC | Modifier.VOLATILE | HIDDEN)
        .defineMethod(Outcomes.FIELD, Object.class, Modifier.PUBLIC)
        .intercept(FieldAccessor.ofField(Outcomes.FIELD))
        .defineMethod("causelineSwap", boolean.class, Modifier.PUBLIC)
        .withParameters(Object.class, Object.class)
        .intercept(access("compareAndSet").withArgument(0, 1))
        .defineMethod("causelineNote", void.class, Modifier.PUBLIC)
        .withParameters(Object.class)
        .intercept(access("setRelease").withArgument(0));
  }

  /** A call site of its own makes the field's handle a constant, which the compiler needs. */
  private static InvokeDynamic access(String mode) {
    return InvokeDynamic.bootstrap(
            TypeDescription.ForLoadedType.of(Outcomes.class)
                .getDeclaredMethods()
                .filter(ElementMatchers.named("link"))
                .getOnly())
        .invoke(mode)
        .withThis(Object.class);
  }

  private static DynamicType.Builder<?> actor(DynamicType.Builder<?> type) {
    return variable(holder(type).implement(ActorHolder.class), "causelineQuiet", boolean.class);
  }

  private static DynamicType.Builder<?> callback(DynamicType.Builder<?> type) {
    DynamicType.Builder<?> result = type.implement(Callback.class);
    result = variable(result, "causelineSetUp", SetUp.class);
    return variable(result, "causelineSource", Noted.class);
  }

  private static DynamicType.Builder<?> variable(
      DynamicType.Builder<?> type, String name, Class<?> valueType) {
    return property(type, name, valueType)
        .defineMethod(name, void.class, Modifier.PUBLIC)
        .withParameters(valueType)
        .intercept(setter(name, 0));
  }

  private static DynamicType.Builder<?> adapter(DynamicType.Builder<?> type) {
    return type.implement(Adapter.class)
        .defineMethod("causelineAdapted", Object.class, Modifier.PUBLIC)
        .intercept(FieldAccessor.ofField("runnable"));
  }

  private static DynamicType.Builder<?> stampedDeque(DynamicType.Builder<?> type) {
    return Substitute.in(type, StampedDeque.class);
  }

  private static DynamicType.Builder<?> property(
      DynamicType.Builder<?> type, String name, Class<?> valueType) {
    return type.defineField(name, valueType, Modifier.PRIVATE | HIDDEN)
        .defineMethod(name, valueType, Modifier.PUBLIC)
        .intercept(FieldAccessor.ofField(name));
  }

  private static Implementation.Composable setter(String field, int argument) {
    return FieldAccessor.ofField(field).setsArgumentAt(argument);
  }
}
