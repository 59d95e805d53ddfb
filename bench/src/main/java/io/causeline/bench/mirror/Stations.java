package io.causeline.bench.mirror;

import io.causeline.bench.agent.app.Hop;
import java.util.function.LongConsumer;
import org.apache.pekko.actor.typed.javadsl.AbstractBehavior;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.actor.typed.javadsl.Receive;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;

/**
 * Flows that hop between typed sharded entities. Every hop goes to the other node, as nearly all do
 * in a large cluster.
 */
final class Stations implements LongConsumer {
  private static final EntityTypeKey<Hop> STATION = EntityTypeKey.create(Hop.class, "Station");

  private final Entities<Hop> elsewhere;
  private final LongConsumer arrived;
  private long lastShipment = 1_000_000;

  Stations(ClusterNode node, LongConsumer arrived) {
    this.arrived = arrived;
    node.host(STATION, unused -> Behaviors.setup(Station::new));
    elsewhere = new Entities<>(node, STATION);
  }

  @Override
  public void accept(long dueAt) {
    elsewhere.any().tell(Hop.of(++lastShipment, dueAt, Hop.PER_FLOW - 1));
  }

  private final class Station extends AbstractBehavior<Hop> {
    private final Work work = new Work();

    Station(ActorContext<Hop> context) {
      super(context);
    }

    @Override
    public Receive<Hop> createReceive() {
      return newReceiveBuilder().onMessage(Hop.class, this::handle).build();
    }

    private Station handle(Hop hop) {
      work.perform(hop.shipment());
      if (hop.left() == 0) {
        arrived.accept(hop.dueAt());
      } else {
        elsewhere.any().tell(Hop.of(hop.shipment(), hop.dueAt(), hop.left() - 1));
      }
      return this;
    }
  }
}
