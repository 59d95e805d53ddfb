package freight;

import static org.apache.pekko.http.javadsl.server.Directives.complete;
import static org.apache.pekko.http.javadsl.server.Directives.concat;
import static org.apache.pekko.http.javadsl.server.Directives.path;
import static org.apache.pekko.http.javadsl.server.Directives.pathPrefix;

import freight.Messages.Book;
import freight.Messages.DockRelease;
import freight.Messages.Paid;
import freight.Messages.RequestRelease;
import freight.Messages.ToShipment;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.apache.pekko.http.javadsl.Http;
import org.apache.pekko.http.javadsl.model.HttpRequest;
import org.apache.pekko.http.javadsl.server.Route;
import org.apache.pekko.kafka.ConsumerSettings;
import org.apache.pekko.kafka.Subscriptions;
import org.apache.pekko.kafka.javadsl.Consumer;

/** The docks service. Its guardian is the barrier, which counts the releases. */
public final class Docks {
  static final EntityTypeKey<RequestRelease> DOCK =
      EntityTypeKey.create(RequestRelease.class, "Dock");
  private static final EntityTypeKey<ToShipment> SHIPMENT =
      EntityTypeKey.create(ToShipment.class, "Shipment");

  /** A second copy of the service has the next two ports. */
  private static final int SHIFT = Boolean.getBoolean("second") ? 2 : 0;

  private final AtomicInteger released = new AtomicInteger();
  private final Setup setup;
  private final ActorSystem<DockRelease> system;

  private Docks(Setup setup) {
    this.setup = setup;
    this.system = setup.start(barrier(), "docks", Setup.DOCKS_ARTERY + SHIFT);
  }

  public static void main(String[] args) {
    new Docks(Setup.of(args)).serve();
  }

  static Paid paid(String shipment) {
    return new Paid(shipment, dockOf(shipment));
  }

  private static String dockOf(String shipment) {
    return "D" + Math.floorMod(shipment.hashCode(), 3);
  }

  private void serve() {
    var pay = caller();
    var sharding = ClusterSharding.get(system);
    sharding.init(Entity.of(SHIPMENT, entity -> Shipment.create(entity.getEntityId(), pay)));
    sharding.init(Entity.of(DOCK, entity -> dock()));
    listen();
    Http.get(system)
        .newServerAt(Setup.HOST, setup.port() + Setup.DOCKS_HTTP + SHIFT)
        .bind(
            concat(
                path("released", () -> complete(released.toString())),
                pathPrefix("book", () -> path(this::book))));
  }

  private Route book(String shipment) {
    tell(shipment, new Book(shipment, dockOf(shipment)));
    return complete(shipment);
  }

  private Behavior<DockRelease> barrier() {
    return Behaviors.receiveMessage(
        release -> {
          released.incrementAndGet();
          return Behaviors.same();
        });
  }

  private Behavior<RequestRelease> dock() {
    return Behaviors.receiveMessage(
        request -> {
          Truth.note("DockRelease", request.shipment(), request.dock());
          system.tell(new DockRelease(request.shipment(), request.dock()));
          return Behaviors.same();
        });
  }

  /** How the docks hear of a payment, where the news is pushed. */
  private void listen() {
    switch (setup.transport()) {
      case "projection" -> setup.paidInJournal(system).runForeach(this::hear, system);
      case "kafka", "outbox" ->
          Consumer.plainSource(consumerSettings(), Subscriptions.topics(setup.variant()))
              .runForeach(record -> hear(Truth.read(record)), system);
      case "kafka-plain" -> new PlainKafka(setup).listen(this::hear);
      default -> {}
    }
  }

  private ConsumerSettings<String, String> consumerSettings() {
    return ConsumerSettings.create(system, new StringDeserializer(), new StringDeserializer())
        .withBootstrapServers(setup.address(Setup.KAFKA))
        .withGroupId("docks-" + setup.variant())
        .withProperty("enable.auto.commit", "true")
        .withProperty("session.timeout.ms", "6000")
        .withProperty("heartbeat.interval.ms", "1000")
        .withProperty("auto.offset.reset", "earliest");
  }

  private void hear(String shipment) {
    tell(Truth.pass(shipment), paid(shipment));
  }

  private void tell(String shipment, ToShipment message) {
    ClusterSharding.get(system).entityRefFor(SHIPMENT, shipment).tell(message);
  }

  /** How a shipment calls the payments service, where it asks. */
  private Function<String, CompletionStage<String>> caller() {
    String url = "http://" + setup.address(Setup.PAYMENTS_HTTP) + "/capture/";
    switch (setup.transport()) {
      case "grpc":
        return Grpc.client(setup.port() + Setup.PAYMENTS_GRPC);
      case "jdk-http":
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        return id -> {
          var request = java.net.http.HttpRequest.newBuilder(URI.create(url + id));
          return client
              .sendAsync(request.POST(BodyPublishers.noBody()).build(), BodyHandlers.ofString())
              .thenApply(response -> response.body());
        };
      default:
        return id ->
            Http.get(system)
                .singleRequest(HttpRequest.POST(url + id))
                .thenCompose(response -> response.entity().toStrict(5_000, system))
                .thenApply(body -> body.getData().utf8String());
    }
  }
}
