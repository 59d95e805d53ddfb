package testapp;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Address;
import org.apache.pekko.actor.ExtendedActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.MemberStatus;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.remote.RemoteActorRefProvider;
import org.apache.pekko.remote.artery.ArteryTransport;
import scala.Option;

/** One member of a cluster, which takes a command a line and answers each with a line. */
public final class MemberApp {
  private static final int FRAME_BYTES = 32 * 1024;

  private final ActorSystem system;
  private final Cluster cluster;
  private final Semaphore returned = new Semaphore(0);
  private final ActorRef post;

  /** A second actor system in this JVM, started by the first command for it. */
  private MemberApp twin;

  private MemberApp(String name, String port) {
    String settings =
        """
        pekko.actor.provider = cluster
        pekko.cluster.configuration-compatibility-check.enforce-on-join = off
        pekko.remote.artery {
          canonical.port = %s
          advanced.maximum-frame-size = %d
          advanced.compression { actor-refs.max = off, manifests.max = off }
        }
        """;
    system = ActorSystem.create("members", Scene.config(settings.formatted(port, FRAME_BYTES)));
    cluster = Cluster.get(system);
    post = system.actorOf(Doer.props(this::passOn), name);
    system.actorOf(Props.create(Gauge.class), "gauge");
  }

  /** Takes the member's name and port. */
  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          MemberApp app = new MemberApp(arguments[0], arguments[1]);
          BufferedReader input =
              new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
          for (String line = input.readLine(); line != null; line = input.readLine()) {
            System.out.println(app.obey(List.of(line.split(" "))));
          }
        });
  }

  private Object obey(List<String> words) throws Exception {
    switch (words.get(0)) {
      case "join" -> cluster.join(address(words.get(1)));
      case "await" -> awaitMembers(Integer.parseInt(words.get(1)));
      case "circle" -> circle(words.get(1), new ArrayList<>(words.subList(2, words.size())));
      case "greet" -> greet(words.get(1));
      case "post" -> Doer.tell(post, Note.root("lap").with(words.subList(1, 2)));
      case "quarantine" -> quarantine(words.get(1), Long.parseLong(words.get(2)));
      case "leave" -> leave();
      case "twin" -> {
        twin = twin == null ? new MemberApp("twin", "0") : twin;
        return twin.obey(words.subList(1, words.size()));
      }
      case "uid" -> {
        return cluster.selfUniqueAddress().longUid();
      }
      case "collect" -> returned.acquire();
      case "sweep" -> {
        return sweep(words.get(1));
      }
      default -> throw new IllegalArgumentException(words.toString());
    }
    return cluster.selfAddress().getPort().orElseThrow();
  }

  /**
   * Completes a handshake. Artery drops a note whose handshake takes longer than it remembers a
   * quarantine.
   */
  private void greet(String port) {
    var gauge = system.actorSelection(address(port) + "/user/gauge");
    while (gauge
            .resolveOne(Duration.ofSeconds(1))
            .exceptionally(late -> null)
            .toCompletableFuture()
            .join()
        == null) {
      Thread.onSpinWait();
    }
  }

  private void leave() {
    cluster.leave(cluster.selfAddress());
    system.getWhenTerminated().toCompletableFuture().join();
  }

  private void awaitMembers(int count) throws InterruptedException {
    while (cluster.state().members().size() != count
        || cluster.state().members().exists(member -> !member.status().equals(MemberStatus.up()))) {
      Thread.sleep(20);
    }
  }

  /** Sends notes along a route of {@code name:port} that ends here, and waits for them all. */
  private void circle(String scenario, List<String> route) throws Exception {
    Scene.play(scenario, 0, () -> {});
    for (int i = 0; i < 200; i++) {
      Doer.tell(post, Note.root("lap").with(route));
    }
    returned.acquire(200);
  }

  private void passOn(Got got, AbstractActor.ActorContext context) {
    List<?> route = (List<?>) got.note().with();
    if (route.isEmpty()) {
      returned.release();
      return;
    }
    String[] next = route.get(0).toString().split(":");
    Note note = got.then("lap").with(new ArrayList<>(route.subList(1, route.size())));
    context.actorSelection(address(next[1]) + "/user/" + next[0]).tell(note, context.getSelf());
  }

  /** Sends every size near the frame's limit, and returns the largest that arrived whole. */
  private Object sweep(String port) throws Exception {
    var gauge = system.actorSelection(address(port) + "/user/gauge");
    Duration patience = Duration.ofSeconds(60);
    Patterns.ask(gauge, "reset", patience).toCompletableFuture().get();
    for (int size = FRAME_BYTES - 200; size <= FRAME_BYTES; size++) {
      gauge.tell(Gauge.pattern(size), ActorRef.noSender());
    }
    return Patterns.ask(gauge, "reset", patience).toCompletableFuture().get();
  }

  /** Quarantines a peer without telling it, and waits until Artery has forgotten that. */
  private void quarantine(String port, long uid) throws InterruptedException {
    var provider = (RemoteActorRefProvider) ((ExtendedActorSystem) system).provider();
    var association = ((ArteryTransport) provider.transport()).association(address(port));
    association.quarantine("as planned", Option.apply(uid), true);
    while (!association.isRemovedAfterQuarantined()) {
      Thread.sleep(20);
    }
  }

  private Address address(String port) {
    return new Address(
        cluster.selfAddress().protocol(), "members", "127.0.0.1", Integer.parseInt(port));
  }

  static final class Gauge extends AbstractActor {
    private final AtomicInteger largest = new AtomicInteger();

    static byte[] pattern(int size) {
      byte[] bytes = new byte[size];
      new Random(size).nextBytes(bytes);
      return bytes;
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(String.class, reset -> getSender().tell(largest.getAndSet(0), getSelf()))
          .match(
              byte[].class,
              bytes -> Arrays.equals(bytes, pattern(bytes.length)),
              bytes -> largest.accumulateAndGet(bytes.length, Math::max))
          .build();
    }
  }
}
