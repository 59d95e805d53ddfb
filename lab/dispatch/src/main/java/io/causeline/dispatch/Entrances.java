package io.causeline.dispatch;

import io.causeline.truth.Surroundings;
import io.causeline.workload.Kind;
import io.causeline.workload.Message;
import io.causeline.workload.Message.Arrival;
import io.causeline.workload.Message.Order;
import io.causeline.workload.Script;
import io.causeline.workload.World;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.javadsl.AskPattern;
import org.apache.pekko.http.javadsl.Http;
import org.apache.pekko.http.javadsl.server.Directives;
import org.apache.pekko.http.javadsl.server.PathMatchers;
import org.apache.pekko.http.javadsl.server.Route;
import org.apache.pekko.stream.BoundedSourceQueue;
import org.apache.pekko.stream.javadsl.Sink;
import org.apache.pekko.stream.javadsl.Source;

/**
 * Lets a third of the flows in as real requests come: through Pekko HTTP, a stream, or a pool of
 * threads that wait. Each entrance asks whether a shipment is ready, and waits for the answer
 * before it sends {@code Arrive}. For half of its plain flows, only that wait orders the ack before
 * the release.
 */
final class Entrances implements AutoCloseable {
  private static final Duration ASK_TIMEOUT = Duration.ofMinutes(5);
  private static final int ONE_ENTRANCE_IN = 9;
  private static final int POOL_THREADS = 8;
  private static final int QUEUE_SIZE = 1 << 16;

  private final Site site;
  private final ActorSystem<?> system;
  private final Lane generator;
  private final ExecutorService pool = Executors.newFixedThreadPool(POOL_THREADS);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final BoundedSourceQueue<Element> queue;
  private final int httpPort;

  /** {@code handOver} is the ground truth's send of it. */
  private record Element(Message request, long handOver) {}

  Entrances(Site site, ActorSystem<?> system, Lane generator) {
    this.site = site;
    this.system = system;
    this.generator = generator;
    queue = startStream();
    httpPort =
        Http.get(system)
            .newServerAt("127.0.0.1", 0)
            .bind(route())
            .toCompletableFuture()
            .join()
            .localAddress()
            .getPort();
  }

  /** Returns false if the message is for the gateway. A flow keeps to one entrance. */
  boolean admit(long key, Message message) {
    if (!(message instanceof Order || message instanceof Arrival)) {
      return false;
    }
    long draw = World.mix(Script.flowOf(key)) >>> 1;
    boolean awaitsAck =
        draw / ONE_ENTRANCE_IN % 2 == 0
            && Script.of(key) == Script.PLAIN
            && site.world().service(key) == Message.Service.STANDARD;
    long shipment = awaitsAck ? Script.ACK_AWAITED_OUTSIDE.shipment(Script.flowOf(key)) : key;
    Message request = message instanceof Order ? new Order(shipment) : new Arrival(shipment);
    switch ((int) (draw % ONE_ENTRANCE_IN)) {
      case 0 -> post((message instanceof Order ? "orders/" : "arrivals/") + shipment);
      case 1 -> offer(new Element(request, generator.handOver()));
      case 2 -> {
        long handOver = generator.handOver();
        pool.execute(() -> runTask(request, handOver));
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    queue.complete();
    pool.shutdown();
  }

  private void post(String path) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + httpPort + "/" + path))
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    var unused =
        client
            .sendAsync(request, HttpResponse.BodyHandlers.discarding())
            .exceptionally(
                failure -> {
                  System.err.println("The request for " + path + " failed: " + failure);
                  return null;
                });
  }

  private Route route() {
    return Directives.concat(
        Directives.path(
            PathMatchers.segment("orders").slash(PathMatchers.longSegment()),
            shipment -> {
              book(Lane.ofThread(site.truth(), Surroundings.FRAMEWORK), shipment);
              return Directives.complete("booked");
            }),
        Directives.path(
            PathMatchers.segment("arrivals").slash(PathMatchers.longSegment()),
            shipment -> {
              Lane lane = Lane.ofThread(site.truth(), Surroundings.FRAMEWORK);
              return Directives.onSuccess(
                  askReady(lane, shipment),
                  ready -> {
                    lane.join(Tag.detachFrom(ready).truthId());
                    arrive(lane, shipment);
                    return Directives.complete("arrived");
                  });
            }));
  }

  private void offer(Element element) {
    if (!queue.offer(element).isEnqueued()) {
      throw new IllegalStateException("The stream refused " + element);
    }
  }

  /** It asks one question at a time, so that the log knows in which order the stream heard. */
  private BoundedSourceQueue<Element> startStream() {
    Lane lane = Lane.ofThread(site.truth(), Surroundings.STREAM);
    return Source.<Element>queue(QUEUE_SIZE)
        .mapAsync(
            1,
            element -> {
              lane.follow(element.handOver);
              return element.request instanceof Arrival arrival
                  ? askReady(lane, arrival.shipment())
                  : CompletableFuture.<Object>completedFuture(element.request);
            })
        .to(
            Sink.foreach(
                result -> {
                  if (Tag.messageOf(result) instanceof Message.Ready ready) {
                    lane.follow(Tag.detachFrom(result).truthId());
                    arrive(lane, ready.shipment());
                  } else {
                    book(lane, ((Order) result).shipment());
                  }
                }))
        .run(system);
  }

  private void runTask(Message request, long handOver) {
    Lane lane = Lane.ofThread(site.truth(), Surroundings.FRAMEWORK);
    lane.follow(handOver);
    if (request instanceof Arrival arrival) {
      Object ready = askReady(lane, arrival.shipment()).toCompletableFuture().join();
      lane.join(Tag.detachFrom(ready).truthId());
      arrive(lane, arrival.shipment());
    } else {
      book(lane, ((Order) request).shipment());
    }
  }

  private CompletionStage<Object> askReady(Lane lane, long shipment) {
    Kind asked = Script.of(shipment) == Script.ACK_AWAITED_OUTSIDE ? Kind.PAYMENT : Kind.SHIPMENT;
    var question = new Message.AskReady(shipment);
    return AskPattern.<Object, Object>ask(
        site.locate(asked, shipment),
        replyTo -> new Tag(question, lane.send(question), false, replyTo).attach(),
        ASK_TIMEOUT,
        system.scheduler());
  }

  private void book(Lane lane, long shipment) {
    tell(lane, shipment, new Message.Book(shipment));
  }

  private void arrive(Lane lane, long shipment) {
    tell(lane, shipment, new Message.Arrive(shipment));
  }

  private void tell(Lane lane, long shipment, Message message) {
    site.locate(Kind.SHIPMENT, shipment)
        .tell(new Tag(message, lane.send(message), false, null).attach());
  }
}
