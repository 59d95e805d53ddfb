package io.causeline.bench.agent.app;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.ExtendedActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.UntypedAbstractActor;

/**
 * The application under test: flows that hop between random classic actors. With a peer, every hop
 * crosses to it over Artery.
 */
public final class Freight implements LongConsumer {
  private static final String SETTINGS =
      """
      pekko.loglevel = ERROR
      pekko.log-dead-letters = off
      pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = %1$d, parallelism-max = %1$d }
      pekko.actor.provider = %2$s
      pekko.remote.artery.canonical { hostname = "127.0.0.1", port = %3$d }
      pekko.remote.artery.advanced.outbound-message-queue-size = 100000
      pekko.actor.serializers.hop = "io.causeline.bench.agent.app.HopSerializer"
      pekko.actor.serialization-bindings { "io.causeline.bench.agent.app.Hop" = hop }
      """;

  private final ActorRef[] targets;
  private final int hops;
  private final int workNanos;
  private final LongConsumer arrived;
  private long lastShipment = 1_000_000;

  /**
   * Starts the actors.
   *
   * @param port 0, like {@code peerPort}, for a system that is alone
   * @param arrived is told when each flow was due, as its last hop is handled
   */
  public Freight(
      int actors,
      int threads,
      int hops,
      int workNanos,
      int port,
      int peerPort,
      LongConsumer arrived) {
    this.hops = hops;
    this.workNanos = workNanos;
    this.arrived = arrived;
    targets = new ActorRef[actors];
    ClassLoader loader = getClass().getClassLoader();
    Config config =
        ConfigFactory.parseString(SETTINGS.formatted(threads, port == 0 ? "local" : "remote", port))
            .withFallback(ConfigFactory.load(loader));
    var system = (ExtendedActorSystem) ActorSystem.create("freight", config, loader);
    for (int i = 0; i < actors; i++) {
      String name = "station-" + i;
      ActorRef own = system.actorOf(Props.create(Station.class, () -> new Station(this)), name);
      String peers = "pekko://freight@127.0.0.1:" + peerPort + "/user/" + name;
      targets[i] = port == 0 ? own : system.provider().resolveActorRef(peers);
    }
  }

  /** Starts a flow that was due at this time. */
  @Override
  public void accept(long dueAt) {
    send(Hop.of(++lastShipment, dueAt, hops - 1));
  }

  private void send(Hop hop) {
    targets[ThreadLocalRandom.current().nextInt(targets.length)].tell(hop, ActorRef.noSender());
  }

  private void handle(Hop hop) {
    if (workNanos > 0) {
      for (long end = System.nanoTime() + workNanos; System.nanoTime() - end < 0; ) {
        Thread.onSpinWait();
      }
    }
    if (hop.left() == 0) {
      arrived.accept(hop.dueAt());
    } else {
      send(Hop.of(hop.shipment(), hop.dueAt(), hop.left() - 1));
    }
  }

  private static final class Station extends UntypedAbstractActor {
    private final Freight freight;

    Station(Freight freight) {
      this.freight = freight;
    }

    @Override
    public void onReceive(Object message) {
      freight.handle((Hop) message);
    }
  }
}
