import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.PoisonPill;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.SupervisorStrategy;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.pattern.Patterns;

/** Loses one message in each of six ways. */
public final class LostLetters {
  record Lost(String how) {}

  record Wrapped(Lost lost) {}

  /** Answers its sender, or the given actor, after a while. */
  record Answer(String how, ActorRef to) {}

  public static final class Slow extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Answer.class, this::answer)
          .matchEquals("crash", it -> Integer.parseInt(it))
          .build();
    }

    private void answer(Answer answer) {
      ActorRef to = answer.to() == null ? getSender() : answer.to();
      CompletableFuture.runAsync(
          () -> to.tell(new Lost(answer.how()), ActorRef.noSender()),
          CompletableFuture.delayedExecutor(400, TimeUnit.MILLISECONDS));
    }
  }

  public static final class Front extends AbstractActor {
    private final ActorRef slow = spawn("slow");
    private final ActorRef fragile = spawn("fragile");

    private ActorRef spawn(String name) {
      return getContext().actorOf(Props.create(Slow.class), name);
    }

    @Override
    public SupervisorStrategy supervisorStrategy() {
      return SupervisorStrategy.stoppingStrategy();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(String.class, this::lose).build();
    }

    private void lose(String how) {
      switch (how) {
        case "ask" -> Patterns.ask(slow, new Answer(how, null), Duration.ofMillis(100));
        case "sender" -> slow.tell(new Answer(how, null), ActorRef.noSender());
        case "selection" -> getContext().actorSelection("/user/none").tell(new Lost(how), self());
        case "crash" -> {
          fragile.tell("crash", self());
          slow.tell(new Answer(how, fragile), self());
        }
        case "mailbox" -> {
          ActorRef brief = spawn("brief");
          brief.tell(PoisonPill.getInstance(), self());
          brief.tell(new Lost(how), self());
        }
        default -> Adapter.spawn(getContext(), leavingAnAdapter(how), "typed").tell(new Wrapped(null));
      }
    }

    private org.apache.pekko.actor.typed.Behavior<Wrapped> leavingAnAdapter(String how) {
      return Behaviors.setup(
          context -> {
            var adapter = context.messageAdapter(Lost.class, Wrapped::new);
            slow.tell(new Answer(how, Adapter.toClassic(adapter)), ActorRef.noSender());
            return Behaviors.receiveMessage(any -> Behaviors.stopped());
          });
    }
  }

  public static void main(String[] ways) throws InterruptedException {
    ActorRef front = ActorSystem.create("lost").actorOf(Props.create(Front.class), "front");
    for (String how : ways) {
      front.tell(how, ActorRef.noSender());
      Thread.sleep(700);
    }
    System.out.println("lost");
  }
}
