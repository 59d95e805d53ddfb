package io.causeline.agent.weave;

import static java.util.Map.entry;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Tells a hooked class that is gone from one that the application has no need of. The latter
 * belongs to a jar that is not there, or to a feature that the release does not have.
 *
 * <p>The longest key that begins a class's name gives its signs, which are other classes. The class
 * must be there if all of those are, and none of those that follow a "!". Names are written as in
 * {@link Hook#in}.
 */
public final class Signs {
  /** Holds if the framework was built with Scala 3, which numbers anonymous classes its own way. */
  public static final String SCALA_3 = "(Scala3)";

  public static final String CATS_FOR_SCALA_3 = "(CatsForScala3)";

  /** With a number after it, this holds from that release of the JDK on. Only its hooks use it. */
  public static final String FROM_JDK = "JDK";

  /** Never holds. Some other entry covers the absence of such a class. */
  private static final String NEVER = "(never)";

  private static final String JUC = "java.util.concurrent.";
  private static final String LOOM = "java.lang.Thread$Builder";
  private static final String GUAVA = "com.google.common.util.concurrent.";
  private static final String CONSUMER = "org.apache.kafka.clients.consumer.";
  private static final String FETCHING = CONSUMER + "internals.";
  private static final String PRODUCER = "org.apache.kafka.clients.producer.KafkaProducer";
  private static final String KAFKA_UTILS = "org.apache.kafka.common.utils.";
  private static final String CLIENT = "org.asynchttpclient.";
  private static final String PLAYS = "play.shaded.ahc.";
  private static final String STREAMED = CLIENT + "handler.StreamedAsyncHandler";
  private static final String MATCHING = "actor.typed.javadsl.AbstractMatchingBehavior";
  private static final String FSM = "actor.FSM$$anonfun$";
  private static final String STORED_FSM = "persistence.fsm.PersistentFSMBase$$anonfun$";
  private static final String UNHANDLED = "$$handleEventDefault$1";

  /** It has workers and tasks only from JDK 21 on. */
  private static final String VIRTUAL_ELASTIC =
      "reactor.core.scheduler.BoundedElasticThreadPerTaskScheduler";

  /** Only the streams of Pekko 2 have this. */
  private static final String BATCHES = "stream.impl.fusing.ActorGraphInterpreter$OnNextBatch";

  private static final TreeMap<String, String> BY_PREFIX =
      new TreeMap<>(
          Map.ofEntries(
              // The JDK, and Scala's library
              entry("java.", "java.lang.Object"),
              entry("jdk.", "java.lang.Object"),
              entry("sun.", "java.lang.Object"),
              entry("java.lang.VirtualThread", LOOM),
              entry("jdk.internal.vm.", LOOM),
              entry(JUC + "ThreadPerTaskExecutor", LOOM),
              entry(JUC + "CompletableFuture$ThreadPerTaskExecutor", "!" + JUC + "DelayScheduler"),
              entry(JUC + "DelayScheduler", JUC + "DelayScheduler"),
              entry(JUC + "ForkJoinPool$InvokeAnyRoot", "!" + JUC + "ForkJoinTask$InvokeAnyRoot"),
              entry(JUC + "ForkJoinTask$InvokeAnyRoot", NEVER),
              entry(
                  JUC + "StructuredTaskScope",
                  JUC + "StructuredTaskScope !" + JUC + "StructuredTaskScopeImpl"),
              entry(JUC + "StructuredTaskScopeImpl", JUC + "StructuredTaskScope$Joiner"),
              entry("jdk.internal.net.http.", "java.net.http.HttpClient"),
              entry("sun.net.httpserver.", "com.sun.net.httpserver.HttpServer"),
              entry("scala.", "scala.concurrent.Future"),
              // The framework's jars
              entry("", "actor.ActorSystem"),
              entry("actor.testkit.", "actor.testkit.typed.TestKitSettings"),
              entry("actor.typed.", "actor.typed.Behavior"),
              entry("cluster.", "cluster.Cluster"),
              entry("cluster.ddata.", "cluster.ddata.Replicator"),
              entry("cluster.ddata.typed.", "cluster.typed.Cluster"),
              entry("cluster.pubsub.", "cluster.pubsub.DistributedPubSub"),
              entry("cluster.sharding.", "cluster.sharding.ShardRegion"),
              entry("cluster.sharding.typed.", "cluster.sharding.typed.ShardingEnvelope"),
              entry("cluster.singleton.", "cluster.singleton.ClusterSingletonManager"),
              entry("cluster.typed.", "cluster.typed.Cluster"),
              entry("http.", "http.scaladsl.Http"),
              entry("http.scaladsl.server.", "http.scaladsl.server.Directives"),
              entry("kafka.", "kafka.ConsumerSettings"),
              entry("persistence.", "persistence.Persistence"),
              entry("persistence.query.", "persistence.query.PersistenceQuery"),
              entry("persistence.typed.", "persistence.typed.PersistenceId"),
              entry("remote.", "remote.RemoteActorRefProvider"),
              entry("stream.", "stream.Materializer"),
              entry("testkit.", "testkit.TestKit"),
              // What only some of the framework's releases have
              entry("actor.typed.delivery.", "actor.typed.delivery.ProducerController"),
              entry(
                  "cluster.sharding.typed.delivery.",
                  "cluster.sharding.typed.delivery.ShardingProducerController"),
              entry(MATCHING, MATCHING),
              entry("actor.typed.internal.pubsub.", "actor.typed.pubsub.Topic"),
              entry(
                  "persistence.query.typed.",
                  "persistence.query.typed.scaladsl.EventsBySliceQuery"),
              entry("persistence.typed.state.", "persistence.typed.state.RecoveryCompleted"),
              entry("stream.MapAsyncPartitioned", "stream.MapAsyncPartitioned"),
              entry("stream.impl.BoundedSourceQueueStage", "stream.BoundedSourceQueue"),
              entry(
                  "stream.impl.fusing.FlattenConcat",
                  "stream.impl.fusing.FlattenConcat !" + BATCHES),
              entry("stream.impl.fusing.InflightSources", BATCHES),
              entry("stream.impl.FanoutPublisherBridge", BATCHES),
              entry("stream.stage.GraphStageLogic$StageActor$LazyDispatch", BATCHES),
              entry("http.impl.engine.http2.", "http.impl.engine.http2.Http2Blueprint"),
              // What is named after the root package, or by the compiler
              entry(FSM + "akka$", NEVER),
              entry(
                  FSM + "org$",
                  "actor.FSM !" + FSM + "akka$actor$FSM" + UNHANDLED + " !" + SCALA_3),
              entry(STORED_FSM + "akka$", NEVER),
              entry(
                  STORED_FSM + "org$",
                  "persistence.Persistence !"
                      + (STORED_FSM + "akka$persistence$fsm$PersistentFSMBase" + UNHANDLED)),
              entry("dispatch.Mailboxes$$anon$1$", "actor.ActorSystem !" + SCALA_3),
              entry("dispatch.Mailboxes$$anon$2", SCALA_3),
              entry("stream.impl.fusing.SubSink$$anon", "stream.Materializer " + SCALA_3),
              entry("stream.impl.fusing.SubSource$$anon", "stream.Materializer " + SCALA_3),
              // Guava
              entry(GUAVA, GUAVA + "Futures"),
              entry(GUAVA + "AbstractFuture$", GUAVA + "Futures !" + GUAVA + "AbstractFuture$Sync"),
              entry(GUAVA + "Aggregate", GUAVA + "Futures !" + GUAVA + "Futures$CombinedFuture"),
              entry(GUAVA + "Futures$CombinedFuture", NEVER),
              entry(GUAVA + "JdkFutureAdapters", GUAVA + "JdkFutureAdapters"),
              entry(GUAVA + "SequentialExecutor", GUAVA + "ExecutionSequencer"),
              entry(GUAVA + "TrustedListenableFutureTask", GUAVA + "ExecutionSequencer"),
              entry(
                  GUAVA + "ExecutionSequencer",
                  GUAVA + "ExecutionSequencer " + GUAVA + "ClosingFuture"),
              // Effects
              entry("cats.effect.", "cats.effect.unsafe.IORuntime"),
              entry("cats.effect.kernel.", "cats.effect.kernel.Deferred"),
              entry("cats.effect.std.", "cats.effect.std.Dispatcher"),
              entry(
                  "cats.effect.std.Dispatcher$Registration", "cats.effect.std.Dispatcher$RegState"),
              entry("cats.effect.std.Dispatcher$$anon", NEVER),
              entry("cats.effect.std.Queue$UnsafeUnbounded", NEVER),
              entry(
                  "cats.effect.std.UnsafeUnbounded",
                  "cats.effect.std.Dispatcher !cats.effect.std.Queue$UnsafeUnbounded"),
              entry("zio.", "zio.Unsafe"),
              entry("zio.internal.FiberRuntime$$anon", "zio.Queue$QueueImpl"),
              entry("zio.Queue$$anon", "zio.Unsafe !zio.Queue$QueueImpl"),
              entry("zio.Queue$QueueImpl", NEVER),
              entry("zio.Scope$ReleaseMap$unsafe", NEVER),
              entry(
                  "zio.Scope$ReleaseMap$unsafe$$anon$3",
                  "zio.Scope$Running !zio.Scope$ReleaseMap$unsafe$$anon$7"),
              entry("reactor.", "reactor.core.publisher.Flux"),
              entry(VIRTUAL_ELASTIC + "$", VIRTUAL_ELASTIC + "$SingleThreadExecutorWorker"),
              entry("io.reactivex.", "io.reactivex.Scheduler"),
              entry("io.reactivex.rxjava3.", "io.reactivex.rxjava3.core.Scheduler"),
              entry("kotlin.", "kotlin.coroutines.Continuation"),
              entry("kotlinx.", "kotlinx.coroutines.Job"),
              // gRPC
              entry("io.grpc.", "io.grpc.Channel"),
              entry("io.grpc.Context", "io.grpc.Deadline"),
              entry("io.grpc.internal.", "io.grpc.internal.GrpcUtil"),
              entry("io.grpc.stub.", "io.grpc.stub.AbstractStub"),
              entry("io.grpc.stub.BlockingClientCall", "io.grpc.stub.BlockingClientCall"),
              // Kafka
              entry("org.apache.kafka.", PRODUCER),
              entry(
                  PRODUCER + "$AppendCallbacks",
                  PRODUCER + " !" + PRODUCER + "$InterceptorCallback"),
              entry(PRODUCER + "$InterceptorCallback", NEVER),
              entry(CONSUMER + "KafkaShareConsumer", CONSUMER + "ShareConsumer"),
              entry(FETCHING + "Share", CONSUMER + "ShareConsumer"),
              entry(FETCHING + "AbstractFetch", NEVER),
              entry(FETCHING + "FetchCollector", FETCHING + "FetchBuffer"),
              entry(
                  FETCHING + "CompletedFetch",
                  PRODUCER + " !" + FETCHING + "Fetcher$CompletedFetch"),
              entry(FETCHING + "Fetcher$CompletedFetch", NEVER),
              entry(
                  KAFKA_UTILS + "AppInfoParser",
                  PRODUCER + " !" + KAFKA_UTILS + "internals.AppInfoParser"),
              entry(
                  KAFKA_UTILS + "AbstractIterator",
                  PRODUCER + " !" + KAFKA_UTILS + "internals.AbstractIterator"),
              entry(KAFKA_UTILS + "internals.", NEVER),
              // Play, and AsyncHttpClient
              entry("play.core.", "play.core.server.NettyServer"),
              entry("org.playframework.netty.", "org.playframework.netty.http.HttpStreamsHandler"),
              entry("com.typesafe.netty.", "com.typesafe.netty.CancelledSubscriber"),
              entry(
                  PLAYS + "com.typesafe.netty.", PLAYS + "com.typesafe.netty.CancelledSubscriber"),
              entry(CLIENT, CLIENT + "AsyncHttpClient"),
              entry(CLIENT + "netty.handler.Streamed", STREAMED),
              entry(CLIENT + "netty.request.body.NettyReactive", STREAMED),
              entry(PLAYS + CLIENT, PLAYS + CLIENT + "AsyncHttpClient"),
              entry(PLAYS + CLIENT + "netty.handler.Streamed", PLAYS + STREAMED),
              entry(PLAYS + CLIENT + "netty.request.body.NettyReactive", PLAYS + STREAMED)));

  private Signs() {}

  /** The signs of a hooked class, as they are written. */
  static List<String> of(String name) {
    String key = BY_PREFIX.floorKey(name);
    while (!name.startsWith(key)) {
      key = BY_PREFIX.lowerKey(key);
    }
    return List.of(BY_PREFIX.getOrDefault(key, NEVER).split(" "));
  }

  /** Those that are classes which must be there. */
  static List<String> classesOf(String name) {
    return of(name).stream().filter(sign -> Character.isLetter(sign.charAt(0))).toList();
  }

  static boolean isNeeded(String name, Predicate<String> holds) {
    return hold(String.join(" ", of(name)), holds);
  }

  /** Whether all of these signs hold. They have spaces between them. */
  static boolean hold(String signs, Predicate<String> holds) {
    for (String sign : signs.split(" ", -1)) {
      if (sign.startsWith("!") ? holds.test(sign.substring(1)) : !holds.test(sign)) {
        return false;
      }
    }
    return true;
  }

  static boolean holdOfJdk(String signs) {
    int release = Runtime.version().feature();
    return hold(signs, sign -> release >= Integer.parseInt(sign.substring(FROM_JDK.length())));
  }
}
