package testapp;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/**
 * An actor that acts on a note with its own name and {@code /begin} as its id. When the answer that
 * it waits for comes, it sends itself the note {@code /end}.
 */
final class Asker extends AbstractActor {
  private final Consumer<ActorContext> deed;
  private final Predicate<Object> isAnswer;
  private final CountDownLatch[] reached;
  private boolean answered;

  /** An asker that has acted. */
  record Running(String name, ActorRef actor, CountDownLatch ended) {
    void await() throws InterruptedException {
      if (!ended.await(60, TimeUnit.SECONDS)) {
        throw new IllegalStateException(name + " got no answer");
      }
    }
  }

  private Asker(Consumer<ActorContext> deed, Predicate<Object> isAnswer, CountDownLatch[] reached) {
    this.deed = deed;
    this.isAnswer = isAnswer;
    this.reached = reached;
  }

  /** Returns once the deed is done. */
  static Running start(
      ActorSystem system, String name, Predicate<Object> isAnswer, Consumer<ActorContext> deed)
      throws InterruptedException {
    CountDownLatch[] reached = {new CountDownLatch(1), new CountDownLatch(1)};
    ActorRef actor =
        system.actorOf(Props.create(Asker.class, () -> new Asker(deed, isAnswer, reached)), name);
    Doer.tell(actor, note(name + "/begin"));
    new Running(name, actor, reached[0]).await();
    return new Running(name, actor, reached[1]);
  }

  static void act(ActorSystem system, String name, Consumer<ActorContext> deed)
      throws InterruptedException {
    start(system, name, message -> false, deed);
  }

  static void ask(ActorSystem system, String name, Class<?> answer, Consumer<ActorContext> deed)
      throws InterruptedException {
    start(system, name, answer::isInstance, deed).await();
  }

  static Note note(String id) {
    return new Note(id, id, List.of(), "", "");
  }

  @Override
  public Receive createReceive() {
    String name = getSelf().path().name();
    return receiveBuilder()
        .matchEquals(
            note(name + "/begin"),
            note -> {
              deed.accept(getContext());
              reached[0].countDown();
            })
        .matchEquals(note(name + "/end"), note -> reached[1].countDown())
        .matchAny(
            message -> {
              if (!answered && isAnswer.test(message)) {
                answered = true;
                Doer.tell(getSelf(), note(name + "/end"));
              }
            })
        .build();
  }
}
