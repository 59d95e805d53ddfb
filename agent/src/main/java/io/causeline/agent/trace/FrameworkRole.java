package io.causeline.agent.trace;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one of the framework's own actors does with the past of the messages that it handles. */
public enum FrameworkRole {
  /** It is pure transport, and whatever else it sends reaches no application actor as an event. */
  SILENT,
  /** It answers the message in hand, and orders nothing against other messages. */
  RELAY,
  /** It keeps what it is told and tells others, so it orders them as any actor does. */
  SERVICE,
  /** A service that is spawned for one request, and so follows that request from its start. */
  ERRAND;

  private static final List<String> SILENT_ACTORS =
      List.of("remote.", "persistence.", "event.", "io.causeline.");

  /** The packages whose actors have been read. Any other may hold messages back, as a service. */
  private static final List<String> KNOWN =
      List.of("actor.", "cluster.", "http.", "io.", "pattern.", "routing.", "stream.", "testkit.");

  private static final List<String> SERVICES =
      List.of(
          "actor.TypedActor$",
          "actor.typed.internal.receptionist.",
          "cluster.typed.internal.receptionist.",
          "cluster.typed.AdapterClusterImpl",
          "cluster.ddata.Replicator",
          "cluster.ClusterCoreDaemon",
          "cluster.ClusterDomainEventPublisher",
          "cluster.CoordinatedShutdownLeave",
          "cluster.singleton.ClusterSingletonManager",
          "io.dns.internal.",
          "io.InetAddressDnsResolver");

  private static final List<String> ERRANDS =
      List.of(
          "cluster.ddata.ReadAggregator",
          "cluster.ddata.WriteAggregator",
          "cluster.OnMemberStatusChangedListener",
          "cluster.sharding.typed.internal.ShardedDaemonProcess",
          "io.TcpIncomingConnection",
          "io.TcpOutgoingConnection",
          "io.TcpListener",
          "io.UdpConnection",
          "io.UdpListener",
          "io.UdpSender");

  /** Services that never hold an answer back for another request's message to release. */
  private static final List<String> PROMPT_SERVICES =
      List.of(
          "actor.typed.internal.receptionist.",
          "cluster.ddata.ReadAggregator",
          "cluster.ddata.WriteAggregator");

  /** Messages to which any service answers at once, without releasing other answers. */
  private static final List<String> REQUESTS =
      List.of(
          "actor.typed.internal.receptionist.ReceptionistMessages$",
          "cluster.ddata.typed.",
          "cluster.ddata.Replicator$Update",
          "cluster.ddata.Replicator$Get",
          "cluster.ddata.Replicator$Delete",
          "cluster.ddata.Replicator$Internal$Write",
          "cluster.ddata.Replicator$Internal$Read",
          "cluster.InternalClusterAction$Subscribe",
          "cluster.InternalClusterAction$SendCurrentClusterState",
          "io.Tcp$Write");

  /** Questions to a pool or a shard, whose answer shows which of its children have ended. */
  private static final List<String> CHILDREN_QUESTIONS =
      List.of(
          "routing.GetRoutees",
          "cluster.sharding.Shard$GetCurrentShardState",
          "cluster.sharding.Shard$GetShardStats");

  /** Questions to a topic or a mediator, whose answer shows which subscribers have ended. */
  private static final List<String> RECIPIENT_QUESTIONS =
      List.of(
          "actor.typed.internal.pubsub.TopicImpl$GetTopicStats",
          "cluster.pubsub.DistributedPubSubMediator$Count",
          "cluster.pubsub.DistributedPubSubMediator$GetTopics");

  /** The role of an actor of this class, which is the framework's or a persistence plugin. */
  public static FrameworkRole of(Class<?> type) {
    String name = Framework.nameOf(type);
    if (name.isEmpty() || Framework.startsWithAny(name, SILENT_ACTORS)) {
      return SILENT;
    } else if (Framework.startsWithAny(name, ERRANDS)) {
      return ERRAND;
    }
    return Framework.startsWithAny(name, KNOWN) && !Framework.startsWithAny(name, SERVICES)
        ? RELAY
        : SERVICE;
  }

  /** Whether this message is the only cause of what a service of this class sends for it. */
  public static boolean answersOnly(Class<?> service, Object message) {
    return Framework.startsWithAny(Framework.nameOf(service), PROMPT_SERVICES)
        || MessageClasses.isRequest(message);
  }

  public static boolean isRequest(Class<?> type) {
    return Framework.startsWithAny(Framework.nameOf(type), REQUESTS);
  }

  public static boolean asksForChildren(@Nullable Object message) {
    return message != null
        && Framework.startsWithAny(Framework.nameOf(message.getClass()), CHILDREN_QUESTIONS);
  }

  public static boolean asksForRecipients(@Nullable Object message) {
    return message != null
        && Framework.startsWithAny(Framework.nameOf(message.getClass()), RECIPIENT_QUESTIONS);
  }

  public boolean keepsState() {
    return this == SERVICE || this == ERRAND;
  }
}
