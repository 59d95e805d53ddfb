package testapp;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.SnapshotSelectionCriteria;

/** Asks its journal or snapshot store for something, and takes another step before the answer. */
final class Archivist extends AbstractPersistentActor {
  private final Consumer<Archivist> request;

  private Archivist(Consumer<Archivist> request) {
    this.request = request;
  }

  static void playAll(ActorSystem system) throws Exception {
    play(system, "saveSnapshot", it -> it.saveSnapshot("state"));
    play(system, "deleteSnapshot", it -> it.deleteSnapshot(0));
    play(system, "deleteSnapshots", it -> it.deleteSnapshots(SnapshotSelectionCriteria.latest()));
    play(system, "deleteMessages", it -> it.deleteMessages(0));
    play(system, "savedTwice", it -> List.of("old", "new").forEach(it::saveSnapshot));
    Scene.await(1);
  }

  private static void play(ActorSystem system, String name, Consumer<Archivist> request)
      throws Exception {
    Semaphore bothSent = new Semaphore(0);
    Consumer<Archivist> wait = it -> bothSent.acquireUninterruptibly();
    ActorRef actor =
        system.actorOf(
            Props.create(Archivist.class, () -> new Archivist(wait.andThen(request))), name);
    Doer.tell(actor, Asker.note(name + "/begin"));
    Doer.tell(actor, Asker.note(name + "/other"));
    Scene.play(name, 3, bothSent::release);
  }

  @Override
  public String persistenceId() {
    return getSelf().path().name();
  }

  @Override
  public Receive createReceiveRecover() {
    return receiveBuilder().matchAny(any -> {}).build();
  }

  @Override
  public Receive createReceive() {
    return receiveBuilder()
        .match(
            Note.class,
            note -> {
              Scene.step(persistenceId(), note);
              if (note.is(persistenceId() + "/begin")) {
                request.accept(this);
              }
            })
        .matchAny(answer -> Doer.tell(getSelf(), Asker.note(persistenceId() + "/end")))
        .build();
  }
}
