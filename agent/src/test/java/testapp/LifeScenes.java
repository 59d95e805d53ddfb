package testapp;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.AbstractActorWithStash;
import org.apache.pekko.actor.AbstractActorWithTimers;
import org.apache.pekko.actor.AbstractFSM;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.PoisonPill;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.ReceiveTimeout;
import org.apache.pekko.actor.Terminated;
import org.apache.pekko.pattern.BackoffOpts;
import org.apache.pekko.pattern.BackoffSupervisor;
import org.apache.pekko.persistence.AbstractPersistentActor;

/** What happens inside a classic actor: stash, timers, spawn, death, failure and persistence. */
record LifeScenes(ActorSystem system) {
  private static final Duration SHORT = Duration.ofMillis(20);

  void playAll() throws Exception {
    Scene.play("classicStash", 3 + 4 + 3, this::stash);
    Scene.play("stashAndSend", 1 + 3 + 2, this::stashAndSend);
    Scene.play("classicTimers", 3, this::timers);
    Scene.play("stateMachine", 2, this::stateMachine);
    Scene.play("spawnAndWatch", 0, this::spawnAndWatch);
    Scene.play("stoppedByOthers", 0, this::stoppedByOthers);
    Scene.play("restart", 3, this::restart);
    Scene.play("classicBackoff", 2, this::backoff);
    Scene.play("classicPersistence", 1 + 6 + 6, this::persistence);
  }

  private void stash() throws InterruptedException {
    ActorRef gate = spawn(Gate.class, Doer.sink(system, "sink"));
    CountDownLatch sent = new CountDownLatch(3);
    for (int i = 0; i < 3; i++) {
      Doer.once(
          system,
          "sender" + i,
          (got, context) -> {
            Doer.tell(gate, got.then("held"));
            sent.countDown();
          });
    }
    sent.await();
    Doer.tell(gate, Note.root("open"));
  }

  private void stashAndSend() {
    ActorRef gate = spawn(Gate.class, Doer.sink(system, "sink"));
    Doer.once(
        system,
        "source",
        (got, context) -> {
          Doer.tell(gate, got.then("announce"));
          Doer.tell(gate, got.then("open"));
        });
  }

  static final class Gate extends AbstractActorWithStash {
    private final ActorRef sink;
    private final String name = getSelf().path().name();
    private Got announced;
    private boolean open;

    Gate(ActorRef sink) {
      this.sink = sink;
      getContext().setReceiveTimeout(Duration.ofHours(1));
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Note.class, this::on).build();
    }

    private void on(Note note) {
      if (note.is("open")) {
        Scene.step(name, note);
        open = true;
        unstashAll();
      } else if (open) {
        Note seen = announced == null ? note : note.causedBy(announced.name(), name);
        Doer.tell(sink, Scene.step(name, seen).then("passed"));
      } else {
        stash();
        if (note.is("announce")) {
          announced = Scene.step(name, note);
          Doer.tell(sink, announced.then("stashed"));
        }
      }
    }
  }

  private void timers() {
    Doer.tell(spawn(Timed.class), Note.root("arm"));
  }

  static final class Timed extends AbstractActorWithTimers {
    private final String name = getSelf().path().name();
    private Got last;

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Note.class, note -> on(Scene.step(name, note)))
          .match(
              ReceiveTimeout.class,
              timeout -> {
                getContext().cancelReceiveTimeout();
                Scene.other(name, "ReceiveTimeout", last.then(""));
              })
          .build();
    }

    private void on(Got got) throws InterruptedException {
      last = got;
      if (got.is("arm")) {
        // The first timer fires while this step sleeps, and is stale by the time it is handled.
        getTimers().startSingleTimer("key", got.then("stale"), Duration.ofMillis(1));
        Thread.sleep(60);
        getTimers().startSingleTimer("key", got.then("fresh"), SHORT);
      } else {
        getContext().setReceiveTimeout(SHORT);
      }
    }
  }

  private void stateMachine() {
    Doer.tell(spawn(Machine.class), Note.root("arm"));
  }

  static final class Machine extends AbstractFSM<String, String> {
    Machine() {
      startWith("only", "");
      when(
          "only",
          matchEvent(
              Note.class,
              (note, data) -> {
                Got got = Scene.step(getSelf().path().name(), note);
                if (got.is("arm")) {
                  startSingleTimer("key", got.then("stale"), Duration.ofMillis(1));
                  Thread.sleep(60);
                  startSingleTimer("key", got.then("fresh"), SHORT);
                }
                return stay();
              }));
      initialize();
    }
  }

  private void spawnAndWatch() throws InterruptedException {
    ActorRef parent = spawn(Parent.class, Doer.sink(system, "sink"));
    Doer.tell(parent, Note.root("watch"));
    Scene.await(5);
    Doer.tell(parent, Note.root("watchWith"));
    Scene.await(5);
  }

  static final class Parent extends AbstractActor {
    private final ActorRef sink;
    private final String name = getSelf().path().name();
    private Note death;

    Parent(ActorRef sink) {
      this.sink = sink;
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Note.class, note -> on(Scene.step(name, note)))
          .match(Terminated.class, notice -> Scene.other(name, "Terminated", death))
          .build();
    }

    private void on(Got got) {
      if (got.is("died")) {
        return;
      }
      String childName = Scene.named(got.note().what());
      ActorRef child = getContext().actorOf(Props.create(Child.class, sink, got), childName);
      Note stop = got.then("stop");
      death = new Got(childName, stop).then("died");
      if (got.is("watch")) {
        getContext().watch(child);
      } else {
        getContext().watchWith(child, death);
      }
      Doer.tell(child, stop);
    }
  }

  static final class Child extends AbstractActor {
    private final ActorRef sink;
    private final String name = getSelf().path().name();
    private Got last;

    Child(ActorRef sink, Got spawner) {
      this.sink = sink;
      Doer.tell(sink, spawner.then("born").causedBy(spawner.name(), name));
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              Note.class,
              note -> {
                last = Scene.step(name, note);
                getContext().stop(getSelf());
              })
          .build();
    }

    @Override
    public void postStop() {
      Doer.tell(sink, last.then("lastWords"));
    }
  }

  /** What an actor sends as it stops follows the request to stop, which is no step. */
  private void stoppedByOthers() throws InterruptedException {
    ActorRef sink = Doer.sink(system, "sink");
    Note go = Note.root("go");
    Props mourner = Props.create(Mourner.class, sink, new Got(Scene.named("stopper"), go));
    ActorRef stopped = system.actorOf(mourner, Scene.named("stopped"));
    ActorRef poisoned = system.actorOf(mourner, Scene.named("poisoned"));
    Doer.Deed stop =
        (got, context) -> {
          context.stop(stopped);
          Doer.tell(poisoned, PoisonPill.getInstance());
        };
    Doer.tell(Doer.spawn(system, "stopper", stop), go);
    Scene.await(3);
  }

  static final class Mourner extends AbstractActor {
    private final ActorRef sink;
    private final Got stopper;

    Mourner(ActorRef sink, Got stopper) {
      this.sink = sink;
      this.stopper = stopper;
    }

    @Override
    public Receive createReceive() {
      return emptyBehavior();
    }

    @Override
    public void postStop() {
      Doer.tell(sink, stopper.then("lastWords").causedBy(stopper.name(), getSelf().path().name()));
    }
  }

  private void backoff() {
    Props child = Doer.props((got, context) -> {});
    ActorRef supervisor =
        system.actorOf(
            BackoffSupervisor.props(
                BackoffOpts.onStop(child, Scene.named("child"), SHORT, SHORT, 0)));
    Doer.once(system, "source", (got, context) -> Doer.tell(supervisor, got.then("forwarded")));
  }

  private void restart() {
    ActorRef fragile =
        Doer.spawn(
            system,
            "fragile",
            (got, context) -> {
              if (got.is("throw")) {
                throw new IllegalStateException("as planned");
              }
            });
    for (String what : List.of("before", "throw", "after")) {
      Doer.tell(fragile, Note.root(what));
    }
  }

  private void persistence() {
    ActorRef ledger = spawn(Persister.class, Doer.sink(system, "sink"));
    Doer.once(
        system,
        "source",
        (got, context) -> {
          for (String what : List.of("sync", "sync", "async", "async", "async", "sync")) {
            Doer.tell(ledger, got.then(what));
          }
        });
  }

  static final class Persister extends AbstractPersistentActor {
    private final ActorRef sink;

    Persister(ActorRef sink) {
      this.sink = sink;
    }

    @Override
    public String persistenceId() {
      return getSelf().path().name();
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder().build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              Note.class,
              note -> {
                Got got = Scene.step(persistenceId(), note);
                if (got.is("sync")) {
                  persist("event", event -> Doer.tell(sink, got.then("saved")));
                } else {
                  persistAsync("event", event -> Doer.tell(sink, got.then("saved")));
                }
              })
          .build();
    }
  }

  private ActorRef spawn(Class<?> type, Object... arguments) {
    return system.actorOf(Props.create(type, arguments), Scene.named(type.getSimpleName()));
  }
}
