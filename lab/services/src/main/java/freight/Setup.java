package freight;

import com.typesafe.config.ConfigFactory;
import freight.Messages.CaptureRequested;
import freight.Messages.Captured;
import freight.Messages.PaymentEvent;
import java.util.Map;
import org.apache.pekko.NotUsed;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.cluster.typed.Cluster;
import org.apache.pekko.cluster.typed.Join;
import org.apache.pekko.persistence.jdbc.query.javadsl.JdbcReadJournal;
import org.apache.pekko.persistence.query.EventEnvelope;
import org.apache.pekko.persistence.query.Offset;
import org.apache.pekko.persistence.query.PersistenceQuery;
import org.apache.pekko.stream.javadsl.Source;

/**
 * What both services are told.
 *
 * @param variant {@code correct}, {@code race}, or {@code mixed}, in which every fifth shipment has
 *     the race. Each has a database and a topic of its own
 * @param port the first port
 * @param twist one of the script {@code awkward}, or empty
 */
record Setup(String transport, String variant, int port, String twist) {
  static final String HOST = "127.0.0.1";
  static final int POSTGRES = 4;
  static final int KAFKA = 5;
  static final int PAYMENTS_ARTERY = 7;
  static final int PAYMENTS_HTTP = 8;
  static final int PAYMENTS_GRPC = 9;
  static final int DOCKS_ARTERY = 10;
  static final int DOCKS_HTTP = 11;
  static final int SECOND_KAFKA = 14;

  static Setup of(String[] args) {
    return new Setup(args[0], args[1], Integer.parseInt(args[2]), args.length > 3 ? args[3] : "");
  }

  boolean has(String name) {
    return twist.equals(name);
  }

  boolean races(String shipment) {
    return variant.equals("mixed") ? Integer.parseInt(shipment) % 5 == 0 : variant.equals("race");
  }

  String address(int offset) {
    return HOST + ":" + (port + offset);
  }

  /** The race, where news is pushed: the request is taken for the capture. */
  boolean meansPaid(PaymentEvent event) {
    return races(event.shipment()) ? event instanceof CaptureRequested : event instanceof Captured;
  }

  /** Starts a cluster of one node. */
  <T> ActorSystem<T> start(Behavior<T> guardian, String name, int artery) {
    var settings =
        Map.of(
            "pekko.remote.artery.canonical.port",
            port + artery,
            "pekko-persistence-jdbc.shared-databases.slick.db.url",
            "jdbc:postgresql://" + address(POSTGRES) + "/" + variant());
    var system =
        ActorSystem.create(
            guardian, name, ConfigFactory.parseMap(settings).withFallback(ConfigFactory.load()));
    var cluster = Cluster.get(system);
    cluster.manager().tell(Join.create(cluster.selfMember().address()));
    return system;
  }

  /** The shipments that the payments' journal shows as paid. */
  Source<String, NotUsed> paidInJournal(ActorSystem<?> system) {
    return PersistenceQuery.get(system)
        .getReadJournalFor(JdbcReadJournal.class, JdbcReadJournal.Identifier())
        .eventsByTag(Payment.TAG, Offset.noOffset())
        .log("journal")
        .map(Setup::read)
        .filter(this::meansPaid)
        .map(PaymentEvent::shipment);
  }

  private static PaymentEvent read(EventEnvelope envelope) {
    var event = (PaymentEvent) envelope.event();
    Truth.noteRead(event.shipment(), envelope.persistenceId(), 0, envelope.sequenceNr());
    return event;
  }
}
