package io.causeline.agent.weave;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.FrameBuffer;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Outcomes;
import io.causeline.agent.trace.Parcel;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.function.UnaryOperator;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.implementation.FieldAccessor;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.jar.asm.Opcodes;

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
          Map.entry("actor.ActorCell", Grafts::holder),
          Map.entry("dispatch.MonitorableThreadFactory$PekkoForkJoinWorkerThread", Grafts::holder),
          Map.entry("dispatch.MonitorableThreadFactory$AkkaForkJoinWorkerThread", Grafts::holder),
          Map.entry("actor.RepointableActorRef", Grafts::holder),
          Map.entry("remote.artery.Association", Grafts::holder),
          Map.entry("scala.concurrent.impl.Promise$Transformation", Grafts::holder),
          Map.entry("scala.concurrent.impl.Promise$DefaultPromise", Grafts::outcome),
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
    return type.defineField(
        Outcomes.FIELD, Object.class, Modifier.PUBLIC | Modifier.VOLATILE | HIDDEN);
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
