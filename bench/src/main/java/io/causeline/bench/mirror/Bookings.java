package io.causeline.bench.mirror;

import java.time.Duration;
import java.util.function.LongConsumer;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.AbstractBehavior;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.actor.typed.javadsl.Receive;
import org.apache.pekko.actor.typed.javadsl.TimerScheduler;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;

/**
 * Flows that each start an entity on the other node. It sets a deadline, asks two stations in turn,
 * tells a third, and passivates when a second timer fires. Six messages cross the network.
 */
final class Bookings implements LongConsumer {
  private static final EntityTypeKey<ToShipment> SHIPMENT =
      EntityTypeKey.create(ToShipment.class, "Shipment");
  private static final EntityTypeKey<ToStation> STATION =
      EntityTypeKey.create(ToStation.class, "Station");
  private static final Duration DEADLINE = Duration.ofSeconds(30);
  private static final Duration LINGER = Duration.ofMillis(200);

  /** A message that crosses the network. */
  interface Sent {}

  interface ToShipment {}

  interface ToStation extends Sent {}

  record Book(long shipment, long dueAt) implements ToShipment, Sent {}

  record Capture(long shipment, ActorRef<CaptureAck> replyTo) implements ToStation {}

  record CaptureAck(long shipment) implements ToShipment, Sent {}

  record Load(long shipment, ActorRef<DockRelease> replyTo) implements ToStation {}

  record DockRelease(long shipment) implements ToShipment, Sent {}

  record Delivered(long shipment, long dueAt) implements ToStation {}

  enum TimeUp implements ToShipment {
    OVERDUE,
    IDLE
  }

  private final ClusterNode node;
  private final Entities<ToStation> stations;
  private final LongConsumer arrived;
  private long lastShipment = 1_000_000;

  Bookings(ClusterNode node, LongConsumer arrived) {
    this.node = node;
    this.arrived = arrived;
    node.host(STATION, unused -> Behaviors.setup(Station::new));
    stations = new Entities<>(node, STATION);
    node.host(
        SHIPMENT,
        entity ->
            Behaviors.setup(
                context ->
                    Behaviors.withTimers(
                        timers -> new Shipment(context, timers, entity.getShard()))));
  }

  @Override
  public void accept(long dueAt) {
    String id;
    do {
      id = Long.toString(++lastShipment);
    } while (node.isHome(id));
    node.sharding.entityRefFor(SHIPMENT, id).tell(new Book(lastShipment, dueAt));
  }

  private final class Shipment extends AbstractBehavior<ToShipment> {
    private final TimerScheduler<ToShipment> timers;
    private final ActorRef<ClusterSharding.ShardCommand> shard;
    private final Work work = new Work();
    private long dueAt;

    Shipment(
        ActorContext<ToShipment> context,
        TimerScheduler<ToShipment> timers,
        ActorRef<ClusterSharding.ShardCommand> shard) {
      super(context);
      this.timers = timers;
      this.shard = shard;
    }

    @Override
    public Receive<ToShipment> createReceive() {
      return newReceiveBuilder()
          .onMessage(Book.class, this::capture)
          .onMessage(CaptureAck.class, this::load)
          .onMessage(DockRelease.class, this::deliver)
          .onMessage(TimeUp.class, unused -> passivate())
          .build();
    }

    private Behavior<ToShipment> capture(Book book) {
      work.perform(book.shipment());
      dueAt = book.dueAt();
      timers.startSingleTimer(TimeUp.OVERDUE, DEADLINE);
      getContext()
          .ask(
              CaptureAck.class,
              stations.any(),
              DEADLINE,
              replyTo -> new Capture(book.shipment(), replyTo),
              (ack, failure) -> ack != null ? ack : TimeUp.OVERDUE);
      return this;
    }

    private Behavior<ToShipment> load(CaptureAck ack) {
      work.perform(ack.shipment());
      getContext()
          .ask(
              DockRelease.class,
              stations.any(),
              DEADLINE,
              replyTo -> new Load(ack.shipment(), replyTo),
              (release, failure) -> release != null ? release : TimeUp.OVERDUE);
      return this;
    }

    private Behavior<ToShipment> deliver(DockRelease release) {
      work.perform(release.shipment());
      timers.cancel(TimeUp.OVERDUE);
      timers.startSingleTimer(TimeUp.IDLE, LINGER);
      stations.any().tell(new Delivered(release.shipment(), dueAt));
      return this;
    }

    private Behavior<ToShipment> passivate() {
      shard.tell(new ClusterSharding.Passivate<>(getContext().getSelf()));
      return this;
    }
  }

  private final class Station extends AbstractBehavior<ToStation> {
    private final Work work = new Work();

    Station(ActorContext<ToStation> context) {
      super(context);
    }

    @Override
    public Receive<ToStation> createReceive() {
      return newReceiveBuilder().onAnyMessage(this::handle).build();
    }

    private Behavior<ToStation> handle(ToStation message) {
      if (message instanceof Capture capture) {
        work.perform(capture.shipment());
        capture.replyTo().tell(new CaptureAck(capture.shipment()));
      } else if (message instanceof Load load) {
        work.perform(load.shipment());
        load.replyTo().tell(new DockRelease(load.shipment()));
      } else if (message instanceof Delivered delivered) {
        work.perform(delivered.shipment());
        arrived.accept(delivered.dueAt());
      }
      return this;
    }
  }
}
