package io.causeline.agent.weave;

import io.causeline.agent.trace.ActorHolder;
import io.causeline.agent.trace.Adapter;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Queued;
import io.causeline.agent.trace.Quiet;
import io.causeline.agent.trace.SeldomCarrier;
import io.causeline.agent.trace.Stashed;
import io.causeline.agent.trace.core.CallSites;
import io.causeline.agent.trace.core.Callback;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.remoting.FrameBuffer;
import io.causeline.agent.trace.streams.StampedDeque;
import io.causeline.agent.trace.streams.StreamPart;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** The fields that the agent adds to the framework's classes. None is added to a user's message. */
enum Graft {
  PARCEL(Parcel.class, "dispatch.Envelope", "util.MessageBuffer$Node"),
  STASHED(Stashed.class, "actor.typed.internal.StashBufferImpl$Node"),
  REUSED_PARCEL(
      Parcel.class,
      "remote.artery.ReusableOutboundEnvelope",
      "remote.artery.ReusableInboundEnvelope"),
  CARRIER(
      Carrier.class,
      "dispatch.sysmsg.DeathWatchNotification",
      "dispatch.sysmsg.Terminate",
      "dispatch.sysmsg.Failed",
      "dispatch.sysmsg.Recreate",
      "dispatch.sysmsg.Resume",
      "actor.typed.delivery.DurableProducerQueue$MessageSent",
      "actor.typed.delivery.internal.WorkPullingProducerControllerImpl$Unconfirmed",
      "cluster.sharding.typed.delivery.internal.ShardingProducerControllerImpl$Buffered",
      "cluster.sharding.typed.delivery.internal.ShardingProducerControllerImpl$Unconfirmed",
      "persistence.AtLeastOnceDelivery$Internal$Delivery",
      "persistence.Eventsourced$AsyncHandlerInvocation",
      "persistence.Eventsourced$StashingHandlerInvocation",
      "actor.FunctionRef",
      "stream.stage.GraphStageLogic",
      "stream.scaladsl.MergeHub$Element",
      "stream.scaladsl.MergeHub$Deregister",
      "stream.impl.BoundedSourceQueueStage$Done",
      "stream.scaladsl.BroadcastHub$Closed",
      "stream.scaladsl.PartitionHub$Internal$Closed",
      "stream.impl.fusing.SubSource",
      "stream.impl.fusing.SubSink",
      "stream.TerminationSignal",
      "stream.impl.VirtualProcessor",
      "stream.impl.ActorPublisher",
      "stream.impl.FanoutPublisherBridgePublisher",
      "stream.impl.fusing.ActorGraphInterpreter$OutputBoundaryPublisher",
      "stream.scaladsl.BroadcastHub$BroadcastSinkLogic",
      "stream.impl.fusing.MapAsync$Holder",
      "stream.MapAsyncPartitioned$Holder",
      "stream.impl.fusing.FlattenConcat$InflightPendingFutureSource",
      "stream.impl.fusing.InflightSources$InflightPendingFutureSource"),
  STREAM_PART(
      StreamPart.class,
      "stream.impl.FixedSizeBuffer$FixedSizeBuffer",
      "stream.impl.fusing.GraphInterpreter",
      "stream.impl.fusing.GraphInterpreterShell",
      "stream.impl.fusing.GraphInterpreterShell$AsyncInput",
      "stream.stage.GraphStageLogic",
      "stream.stage.GraphStageLogic$EmittingSingle",
      "stream.stage.GraphStageLogic$SubSinkInlet",
      "stream.stage.GraphStageLogic$SubSourceOutlet"),
  CONNECTION(StreamPart.Connection.class, "stream.impl.fusing.GraphInterpreter$Connection"),
  PORT(StreamPart.Port.class, "stream.InPort", "stream.OutPort"),
  SELDOM_CARRIER(
      SeldomCarrier.class,
      "stream.stage.ConcurrentAsyncCallbackState$Event",
      "stream.impl.fusing.GraphInterpreterShell$AsyncInput"),
  SITED(
      CallSites.Sited.class,
      "actor.typed.internal.AdaptMessage",
      "persistence.Eventsourced$AsyncHandlerInvocation",
      "persistence.Eventsourced$StashingHandlerInvocation",
      "persistence.typed.internal.Callback",
      "persistence.typed.internal.Persist",
      "persistence.typed.internal.PersistAll",
      "persistence.typed.state.internal.Callback",
      "persistence.typed.state.internal.Persist"),
  FRAME_BUFFER(FrameBuffer.class, "remote.artery.EnvelopeBuffer"),
  ACTOR(ActorHolder.class, "actor.ActorCell"),
  QUIET(
      Quiet.class,
      "actor.FunctionRef",
      "stream.impl.fusing.ActorGraphInterpreter",
      "stream.impl.fusing.GraphInterpreterShell"),
  HOLDER(
      Holder.class,
      "java.util.concurrent.ForkJoinWorkerThread",
      "java.util.concurrent.SubmissionPublisher$BufferedSubscription",
      "actor.LightArrayRevolverScheduler$TaskHolder",
      "actor.RepointableActorRef",
      "actor.typed.delivery.ProducerController$MessageWithConfirmation",
      "dispatch.TaskInvocation",
      "pattern.CircuitBreaker",
      "persistence.SnapshotProtocol$SaveSnapshot",
      "stream.impl.fusing.GraphStages$SingleSource",
      "remote.artery.Association"),
  GUAVA(
      Holder.class,
      "com.google.common.util.concurrent.AbstractFuture$Listener",
      "com.google.common.util.concurrent.AggregateFutureState",
      "com.google.common.util.concurrent.ExecutionList$RunnableExecutorPair",
      "com.google.common.util.concurrent.Futures$CombinedFuture",
      "com.google.common.util.concurrent.TrustedListenableFutureTask"),
  EFFECT(
      Holder.class,
      "cats.effect.IO$Pure",
      "cats.effect.IOFiber",
      "cats.effect.kernel.Deferred$State$Set",
      "cats.effect.kernel.GenConcurrent$Memoize$Finished",
      "cats.effect.std.Dispatcher$Registration$Primary",
      "zio.Promise$internal$Done",
      "zio.internal.FiberMessage$InterruptSignal",
      "zio.internal.FiberMessage$Resume",
      "zio.internal.FiberRuntime",
      "zio.internal.OneShot",
      "reactor.core.publisher.BlockingOptionalMonoSubscriber",
      "reactor.core.publisher.BlockingSingleSubscriber",
      "reactor.core.publisher.FluxZip$ZipCoordinator",
      "reactor.core.publisher.FluxZip$ZipInner",
      "reactor.core.scheduler.BoundedElasticThreadPerTaskScheduler$SchedulerTask"),
  KAFKA(
      Holder.class,
      "org.apache.kafka.clients.producer.KafkaProducer",
      "org.apache.kafka.clients.producer.KafkaProducer$AppendCallbacks",
      "org.apache.kafka.clients.producer.KafkaProducer$InterceptorCallback",
      "org.apache.kafka.clients.producer.internals.FutureRecordMetadata",
      "org.apache.kafka.clients.consumer.ConsumerRecord",
      "org.apache.kafka.clients.consumer.internals.CompletedFetch",
      "org.apache.kafka.clients.consumer.internals.Fetcher$CompletedFetch"),
  CALL(
      Holder.class,
      "stream.impl.fusing.GraphInterpreter",
      "stream.impl.fusing.GraphInterpreterShell",
      "stream.stage.GraphStageLogic$SubSinkInlet",
      "stream.stage.GraphStageLogic$SubSourceOutlet",
      "stream.stage.GraphStageLogic$ConcurrentAsyncCallback",
      "stream.impl.fusing.SubSink",
      "jdk.internal.net.http.Exchange",
      "jdk.internal.net.http.Http1Request",
      "jdk.internal.net.http.Http1Request$FixedContentSubscriber",
      "jdk.internal.net.http.MultiExchange",
      "jdk.internal.net.http.PullPublisher$Subscription",
      "jdk.internal.net.http.ResponseSubscribers$HttpResponseInputStream",
      "jdk.internal.net.http.ResponseSubscribers$MappingSubscriber",
      "jdk.internal.net.http.Stream",
      "jdk.internal.net.http.Stream$RequestSubscriber",
      "sun.net.httpserver.ExchangeImpl",
      "sun.net.httpserver.PlaceholderOutputStream",
      "sun.net.httpserver.Request",
      "sun.net.www.http.HttpClient",
      "sun.net.www.protocol.http.HttpURLConnection",
      "sun.net.www.protocol.http.HttpURLConnection$StreamingOutputStream",
      "io.grpc.Context",
      "io.grpc.Context$ExecutableListener",
      "io.grpc.internal.AbstractClientStream",
      "io.grpc.internal.ClientCallImpl",
      "io.grpc.internal.ClientCallImpl$ClientStreamListenerImpl",
      "io.grpc.internal.DelayedClientCall$DelayedListener",
      "io.grpc.internal.ManagedChannelImpl$ChannelStreamProvider",
      "io.grpc.internal.RetriableStream",
      "io.grpc.internal.ServerCallImpl",
      "io.grpc.internal.ServerImpl$ServerTransportListenerImpl$ServerCallParameters",
      "io.grpc.Metadata",
      "io.grpc.stub.BlockingClientCall",
      "io.grpc.stub.ClientCalls$BlockingResponseStream",
      "org.asynchttpclient.netty.handler.StreamedResponsePublisher",
      "play.shaded.ahc.org.asynchttpclient.netty.handler.StreamedResponsePublisher",
      "org.asynchttpclient.netty.NettyResponseFuture",
      "play.shaded.ahc.org.asynchttpclient.netty.NettyResponseFuture"),
  ENVELOPE(
      Holder.class, "persistence.query.EventEnvelope", "persistence.query.typed.EventEnvelope"),
  CALLBACK(Callback.class, "scala.concurrent.impl.Promise$Transformation"),
  OUTCOME(
      Noted.class,
      "scala.concurrent.impl.Promise$DefaultPromise",
      "java.util.concurrent.ForkJoinTask",
      "java.util.concurrent.FutureTask",
      "com.google.common.util.concurrent.AbstractFuture",
      "com.google.common.util.concurrent.ExecutionList",
      "cats.effect.ContState",
      "reactor.core.publisher.FluxFlatMap$FlatMapMain",
      "reactor.core.publisher.FluxZip$ZipSingleCoordinator",
      "reactor.core.publisher.MonoWhen$WhenCoordinator",
      "reactor.core.publisher.MonoZip$ZipCoordinator",
      "java.util.concurrent.CompletableFuture"),
  QUEUED(Queued.class, "java.util.concurrent.FutureTask"),
  STAMPED_DEQUE(
      null,
      "stream.impl.io.InputStreamSinkStage",
      "testkit.TestKitBase",
      "actor.testkit.typed.internal.TestProbeImpl"),
  BREAKER_STATE(null, "pattern.CircuitBreaker$Closed$", "pattern.CircuitBreaker$HalfOpen$"),
  STATUS_GETTER(
      null,
      "stream.impl.fusing.SubSink",
      "stream.impl.fusing.SubSink$$anon$8",
      "stream.impl.fusing.SubSource",
      "stream.impl.fusing.SubSource$$anon$9"),
  ADAPTER(
      Adapter.class,
      "java.util.concurrent.ForkJoinTask$RunnableExecuteAction",
      "java.util.concurrent.ForkJoinTask$AdaptedRunnableAction");

  /** The interface through which hooks reach what is added. */
  final @Nullable Class<?> face;

  @SuppressWarnings("ImmutableEnumChecker") // List.of makes it.
  final List<String> classes;

  Graft(@Nullable Class<?> face, String... classes) {
    this.face = face;
    this.classes = List.of(classes);
  }

  void addTo(AddedFields type) {
    switch (this) {
      case CARRIER -> carrier(type);
      case PARCEL, REUSED_PARCEL -> {
        carrier(type);
        type.getter("causelineMessage", this == PARCEL ? "message" : "_message", Object.class);
      }
      case STASHED -> {
        PARCEL.addTo(type);
        type.variable("causelineSeen", boolean.class);
      }
      case HOLDER, SELDOM_CARRIER, GUAVA, EFFECT, KAFKA, CALL, ENVELOPE -> holder(type);
      case ACTOR -> {
        holder(type);
        QUIET.addTo(type);
      }
      case QUIET -> type.variable("causelineQuiet", boolean.class);
      case QUEUED -> type.variable("causelineRootsPool", Object.class);
      case SITED -> type.variable("causelineSite", int.class);
      case CALLBACK -> {
        type.variable("causelineSetUp", SetUp.class);
        type.variable("causelineSource", Noted.class);
      }
      case OUTCOME -> {
        type.property("causelineMaker", long.class);
        type.setter("causelineMadeBy", "causelineMaker");
        type.property(Outcomes.FIELD, Object.class, Opcodes.ACC_PUBLIC | Opcodes.ACC_VOLATILE);
        type.outcomeAccess("causelineSwap", "compareAndSet", Type.BOOLEAN_TYPE, 2);
        type.outcomeAccess("causelineNote", "setRelease", Type.VOID_TYPE, 1);
      }
      case STREAM_PART -> type.variable("causelineFollowed", Object.class);
      case CONNECTION -> {
        STREAM_PART.addTo(type);
        type.getter("causelineUpstream", "outOwner", StreamPart.class);
        type.getter("causelineDownstream", "inOwner", StreamPart.class);
        type.getter("causelineState", "portState", int.class);
        type.variable("causelineEnd", Object.class);
      }
      case PORT -> type.getter("causelineIndex", "id", int.class);
      case ADAPTER -> type.getter("causelineAdapted", "runnable", Object.class);
      case FRAME_BUFFER, STAMPED_DEQUE, BREAKER_STATE, STATUS_GETTER -> {}
    }
  }

  /** Returns what each of the class's methods must pass through on its way out. */
  MethodVisitor rewrite(MethodVisitor out) {
    return switch (this) {
      case STAMPED_DEQUE -> new Substitute(out, StampedDeque.class);
      case BREAKER_STATE -> new BreakerCalls(out);
      default -> out;
    };
  }

  private static void carrier(AddedFields type) {
    type.property("causelineRecord", long.class);
    type.property("causelineTick", long.class);
    type.property("causelinePayload", Object.class);
    type.setter("causelineCarry", "causelineRecord", "causelineTick", "causelinePayload");
  }

  private static void holder(AddedFields type) {
    type.property("causelineHeld", Object.class);
    type.setter("causelineHold", "causelineHeld");
  }
}
