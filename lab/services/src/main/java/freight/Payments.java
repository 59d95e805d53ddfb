package freight;

import static org.apache.pekko.http.javadsl.server.Directives.complete;
import static org.apache.pekko.http.javadsl.server.Directives.concat;
import static org.apache.pekko.http.javadsl.server.Directives.onSuccess;
import static org.apache.pekko.http.javadsl.server.Directives.path;
import static org.apache.pekko.http.javadsl.server.Directives.pathPrefix;

import freight.Messages.Capture;
import freight.Messages.CaptureAck;
import freight.Messages.PaymentEvent;
import freight.Messages.ToPayment;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.apache.pekko.http.javadsl.Http;
import org.apache.pekko.kafka.ProducerSettings;
import org.apache.pekko.kafka.javadsl.SendProducer;

/** The payments service. */
public final class Payments {
  private static final EntityTypeKey<ToPayment> PAYMENT =
      EntityTypeKey.create(ToPayment.class, "Payment");

  private final Setup setup;
  private final ActorSystem<Void> system;

  private Payments(Setup setup) {
    this.setup = setup;
    this.system = setup.start(Behaviors.empty(), "payments", Setup.PAYMENTS_ARTERY);
  }

  public static void main(String[] args) throws IOException {
    new Payments(Setup.of(args)).serve();
  }

  private void serve() throws IOException {
    Consumer<PaymentEvent> publisher = publisher();
    Consumer<PaymentEvent> publish =
        event -> {
          Truth.note(event.getClass().getSimpleName(), event.shipment());
          publisher.accept(event);
        };
    ClusterSharding.get(system)
        .init(Entity.of(PAYMENT, entity -> Payment.create(entity.getEntityId(), publish)));
    if (setup.transport().equals("outbox")) {
      var producer = new SendProducer<>(producerSettings(), system);
      setup.paidInJournal(system).mapAsync(1, id -> producer.send(record(Truth.pass(id)))).run(system);
    }
    if (setup.transport().equals("grpc")) {
      Grpc.serve(setup.port() + Setup.PAYMENTS_GRPC, this::capture);
    }
    Http.get(system)
        .newServerAt(Setup.HOST, setup.port() + Setup.PAYMENTS_HTTP)
        .bind(
            concat(
                path("ready", () -> complete("yes")),
                pathPrefix("capture", () -> path(id -> onSuccess(capture(id), s -> complete(s))))));
  }

  /** The race, where the docks call: the answer does not wait for the ack. */
  private CompletionStage<String> capture(String shipment) {
    CompletionStage<CaptureAck> ack =
        ClusterSharding.get(system)
            .entityRefFor(PAYMENT, shipment)
            .ask(replyTo -> new Capture(shipment, replyTo), Duration.ofSeconds(30));
    return setup.races(shipment)
        ? CompletableFuture.completedFuture(shipment)
        : ack.thenApply(CaptureAck::shipment);
  }

  private Consumer<PaymentEvent> publisher() {
    if (setup.transport().equals("kafka-plain")) {
      return new PlainKafka(setup).publisher();
    }
    Consumer<String> announce = announcer();
    return event -> {
      if (setup.meansPaid(event)) {
        announce.accept(event.shipment());
      }
    };
  }

  /** How a payment itself tells the docks, in the cases where it does. */
  private Consumer<String> announcer() {
    switch (setup.transport()) {
      case "artery":
        var shipments =
            system
                .classicSystem()
                .actorSelection(
                    "pekko://docks@"
                        + setup.address(Setup.DOCKS_ARTERY)
                        + "/system/sharding/Shipment");
        return id -> shipments.tell(new ShardingEnvelope<>(id, Docks.paid(id)), null);
      case "kafka":
        var connector = new SendProducer<>(producerSettings(), system);
        return id -> connector.send(record(id));
      default:
        return id -> {};
    }
  }

  private ProducerSettings<String, String> producerSettings() {
    return ProducerSettings.create(system, new StringSerializer(), new StringSerializer())
        .withBootstrapServers(setup.address(Setup.KAFKA));
  }

  private ProducerRecord<String, String> record(String shipment) {
    return new ProducerRecord<>(setup.variant(), shipment, shipment);
  }
}
