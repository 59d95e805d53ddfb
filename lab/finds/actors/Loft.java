import com.typesafe.config.ConfigFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.apache.pekko.actor.*;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.routing.*;

/**
 * Obeys the lines "ack WAY", "stop WAY", "stop-parent WAY" and "look WAY". A worker sends
 * an ack and stops. A finder then finds it gone in that way, and only therefore sends the release.
 */
public class Loft {
  public record Ack(String k) {}

  public record Release(String k) {}

  public record Job() {}

  public record Do(Consumer<Hand> what) {}

  public static class Sink extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(message -> {}).build();
    }
  }

  public static class Hand extends AbstractActor {
    Consumer<Object> onAnswer = answer -> {};

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Do.class, order -> order.what().accept(this))
          .matchAny(answer -> onAnswer.accept(answer))
          .build();
    }
  }

  static final Props HAND = Props.create(Hand.class);
  static final Duration PATIENCE = Duration.ofSeconds(30);
  static ActorSystem system;
  static ActorRef sink;

  static void in(ActorRef actor, Consumer<Hand> what) throws InterruptedException {
    actor.tell(new Do(what), ActorRef.noSender());
    Thread.sleep(200);
  }

  static class Flow {
    final String way;
    final ActorRef parent;
    final ActorRef finder;
    volatile ActorRef worker;
    ActorRef router;

    Flow(String way) throws InterruptedException {
      this.way = way;
      parent = system.actorOf(HAND, way + "-parent");
      finder = system.actorOf(HAND, way + "-finder");
      in(parent, hand -> worker = hand.getContext().actorOf(HAND, "worker"));
      while (worker == null) {
        Thread.sleep(10);
      }
      if (way.startsWith("pool")) {
        router = system.actorOf(new RoundRobinPool(1).props(HAND));
      } else if (way.startsWith("group")) {
        List<String> paths = way.equals("group-letter") ? List.of() : List.of("/user/sink");
        router = system.actorOf(new RoundRobinGroup(paths).props());
      }
      if (router != null) {
        router.tell(new AddRoutee(new ActorRefRoutee(worker)), ActorRef.noSender());
      }
      in(worker, hand -> sink.tell(new Ack(way), worker));
    }

    void look() throws InterruptedException {
      in(way.equals("child") || way.equals("spawn") ? parent : finder, this::look);
      system.getEventStream().unsubscribe(finder);
    }

    void look(Hand hand) {
      hand.onAnswer = answer -> releaseIf(saysGone(answer));
      switch (way) {
        case "path" -> identify("-parent/worker");
        case "wildcard" -> identify("-parent/*");
        case "wildcard-above" -> identify("-par*/worker");
        case "ask" -> await(Patterns.ask(worker, new Job(), PATIENCE));
        case "reply-to" -> await(Patterns.askWithReplyTo(worker, replyTo -> new Job(), PATIENCE));
        case "terminated" -> releaseIf(worker.isTerminated());
        case "child" -> releaseIf(hand.getContext().findChild("worker").isEmpty());
        case "spawn" -> releaseIf(hand.getContext().actorOf(HAND, "worker") != null);
        case "pool", "group" -> router.tell(GetRoutees.getInstance(), finder);
        case "group-letter" -> {
          system.getEventStream().subscribe(finder, DeadLetter.class);
          router.tell(new Job(), finder);
        }
        default -> throw new IllegalArgumentException(way);
      }
    }

    static boolean saysGone(Object answer) {
      return answer instanceof ActorIdentity identity
          ? identity.getActorRef().isEmpty()
          : answer instanceof Routees routees
              ? routees.getRoutees().size() == 1
              : answer instanceof DeadLetter || answer instanceof Status.Failure;
    }

    void identify(String path) {
      system.actorSelection("/user/" + way + path).tell(new Identify(way), finder);
    }

    void await(CompletionStage<Object> answer) {
      Patterns.pipe(answer, system.dispatcher()).to(finder);
    }

    void releaseIf(boolean isGone) {
      if (isGone) {
        sink.tell(new Release(way), ActorRef.noSender());
        System.out.println("RELEASED " + way);
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    system =
        ActorSystem.create(
            "loft",
            ConfigFactory.parseString("pekko.actor.provider = local")
                .withFallback(ConfigFactory.defaultReference()));
    sink = system.actorOf(Props.create(Sink.class), "sink");
    System.out.println("UP");
    Map<String, Flow> flows = new HashMap<>();
    for (Scanner input = new Scanner(System.in); input.hasNext(); ) {
      String verb = input.next();
      String way = input.next();
      Flow flow = flows.get(way);
      switch (verb) {
        case "ack" -> flows.put(way, new Flow(way));
        case "stop" -> in(flow.worker, hand -> hand.getContext().stop(flow.worker));
        case "stop-parent" -> in(flow.parent, hand -> hand.getContext().stop(flow.parent));
        default -> flow.look();
      }
      System.out.println("DONE");
    }
    system.terminate();
    system.getWhenTerminated().toCompletableFuture().get();
    System.exit(0);
  }
}
