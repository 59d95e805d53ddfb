package testapp;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.AllForOneStrategy;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.SupervisorStrategy;
import org.apache.pekko.actor.Terminated;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.japi.pf.DeciderBuilder;
import org.apache.pekko.pattern.BackoffOpts;
import org.apache.pekko.pattern.BackoffSupervisor;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.persistence.AbstractPersistentActorWithAtLeastOnceDelivery;
import org.apache.pekko.testkit.ExplicitlyTriggeredScheduler;
import scala.concurrent.duration.FiniteDuration;

/** Order that the framework keeps inside one actor system, with no message of the application's. */
record HandOverScenes(ActorSystem system) {
  private static final Duration LONG = Duration.ofSeconds(60);

  void playAll() throws Exception {
    publications();
    lateWatch();
    stopThroughGuardian();
    parentStopsLast();
    siblingRestarts();
    backoff();
    persistentActors();
    redelivery();
    if (!Scene.skips("manualTime")) {
      manualTime();
    }
  }

  private void publications() throws Exception {
    Asker.act(system, "unheard", c -> system.getEventStream().publish(Asker.note("unheard/news")));
    for (String name : List.of("reader1", "reader2")) {
      system.getEventStream().subscribe(sink(name), Note.class);
    }
    Asker.act(system, "heard", c -> system.getEventStream().publish(Asker.note("heard/news")));
    Scene.await(2);
  }

  private void lateWatch() throws Exception {
    ActorRef mortal = system.actorOf(Doer.props((got, c) -> c.stop(c.getSelf())), "mortal");
    Scene.play("mortal", 1, () -> Doer.tell(mortal, Asker.note("mortal/begin")));
    awaitEnd(mortal, "nothing");
    Asker.ask(system, "lateWatch", Terminated.class, context -> context.watch(mortal));
    Asker.ask(
        system,
        "lateStop",
        Boolean.class,
        context ->
            Patterns.pipe(Patterns.gracefulStop(mortal, LONG, "nothing"), context.getDispatcher())
                .to(context.getSelf()));
  }

  private void stopThroughGuardian() throws Exception {
    ActorRef victim = sink("victim");
    Asker.ask(system, "systemStop", Terminated.class, c -> system.stop(c.watch(victim)));
  }

  private void parentStopsLast() throws Exception {
    ActorRef family = system.actorOf(Props.create(Family.class, sink("mourner")), "family");
    Scene.play("child", 1, () -> Doer.tell(family, Asker.note("child/begin")));
    Asker.ask(system, "parentStop", Terminated.class, c -> system.stop(c.watch(family)));
  }

  private void siblingRestarts() throws Exception {
    ActorRef family = system.actorOf(Props.create(Family.class, sink("nurse")), "sickly");
    Scene.play("sibling", 2, () -> Doer.tell(family, Asker.note("sibling/begin")));
  }

  private void backoff() throws Exception {
    Props child = Props.create(Reborn.class, sink("midwife"), new boolean[1]);
    Duration soon = Duration.ofMillis(1);
    ActorRef supervisor =
        system.actorOf(BackoffSupervisor.props(BackoffOpts.onStop(child, "reborn", soon, soon, 0)));
    Scene.play("backoff", 2, () -> Doer.tell(supervisor, Asker.note("backoff/begin")));
  }

  /** Each is spawned twice under one persistence id and two names, and once under another id. */
  private void persistentActors() throws Exception {
    org.apache.pekko.actor.typed.ActorRef<Note> sink = Adapter.toTyped(sink("written"));
    for (String name : List.of("first", "second", "other")) {
      String id = name.equals("other") ? "other" : "same";
      ActorRef classic = system.actorOf(Props.create(Courier.class, id), "classic-" + name);
      awaitEnd(classic, "stop");
      Behavior<Note> events =
          Behaviors.setup(c -> new PersistenceScenes.Writer(c, id, sink, (got, in, done) -> {}));
      Behavior<Note> state = Behaviors.setup(c -> new PersistenceScenes.Durable(c, id, sink));
      for (var kind : List.of(events, state)) {
        String prefix = kind == events ? "events-" : "state-";
        ActorRef typed = Adapter.toClassic(Adapter.spawn(system, kind, prefix + name));
        Scene.play("recover", 1, () -> Doer.tell(typed, Note.root("read")));
        Scene.await(kind == state ? 1 : 0);
        awaitEnd(typed, org.apache.pekko.actor.PoisonPill.getInstance());
      }
    }
    for (String name : List.of("twin1", "twin2")) {
      Patterns.ask(system.actorOf(Props.create(Courier.class, "twins"), name), "ready?", LONG)
          .toCompletableFuture()
          .get();
    }
  }

  /** The first delivery starts the timer that repeats the second as well. */
  private void redelivery() throws Exception {
    ActorRef courier = system.actorOf(Props.create(Courier.class, "courier"), "courier");
    CompletableFuture<Void> repeated = new CompletableFuture<>();
    int[] seen = new int[1];
    Doer.Deed count =
        (got, context) -> {
          if (got.is("redelivery/end") && ++seen[0] == 2) {
            repeated.complete(null);
          }
        };
    ActorRef addressee = system.actorOf(Doer.props(count), "addressee");
    courier.tell(Asker.note("earlierDelivery/begin"), addressee);
    courier.tell(Asker.note("redelivery/begin"), addressee);
    repeated.get();
    awaitEnd(courier, "stop");
    Scene.awaitQuiet();
  }

  private void manualTime() throws Exception {
    String setting =
        "pekko.scheduler.implementation = " + ExplicitlyTriggeredScheduler.class.getName();
    ActorSystem manual = ActorSystem.create("manual", Scene.config(setting));
    Asker.Running waiting =
        Asker.start(
            manual,
            "manualTime",
            "due"::equals,
            c ->
                manual
                    .scheduler()
                    .scheduleOnce(LONG, c.getSelf(), "due", c.getDispatcher(), c.getSelf()));
    ((ExplicitlyTriggeredScheduler) manual.scheduler())
        .timePasses(FiniteDuration.create(2, TimeUnit.MINUTES));
    waiting.await();
  }

  private ActorRef sink(String name) {
    return system.actorOf(Doer.props((got, context) -> {}), name);
  }

  /** Polls, because a wait for the future would order this thread's later sends. */
  private static void awaitEnd(ActorRef actor, Object stop) throws InterruptedException {
    CompletionStage<Boolean> ended = Patterns.gracefulStop(actor, LONG, stop);
    while (!Scene.isDone(ended.toCompletableFuture())) {
      Thread.sleep(1);
    }
  }

  /** Gives notes to one of its two children. If one fails, it restarts both. */
  static final class Family extends AbstractActor {
    private final ActorRef first;

    Family(ActorRef sink) {
      first =
          getContext()
              .actorOf(
                  Doer.props(
                      (got, context) -> {
                        if (got.is("sibling/begin")) {
                          throw new IllegalStateException("as planned");
                        }
                      }));
      getContext().actorOf(Props.create(Sibling.class, sink));
    }

    @Override
    public SupervisorStrategy supervisorStrategy() {
      return new AllForOneStrategy(
          -1, LONG, DeciderBuilder.matchAny(failure -> SupervisorStrategy.restart()).build());
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(note -> Doer.tell(first, note)).build();
    }
  }

  static final class Sibling extends AbstractActor {
    private final ActorRef sink;

    Sibling(ActorRef sink) {
      this.sink = sink;
    }

    @Override
    public void postRestart(Throwable reason) {
      Doer.tell(sink, Asker.note("sibling/end"));
    }

    @Override
    public Receive createReceive() {
      return emptyBehavior();
    }
  }

  /** Stops at its first note, and says so when it is started again. */
  static final class Reborn extends AbstractActor {
    Reborn(ActorRef sink, boolean[] hasLived) {
      if (hasLived[0]) {
        Doer.tell(sink, Asker.note("backoff/end"));
      }
      hasLived[0] = true;
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              Note.class,
              note -> {
                Scene.step("reborn", note);
                getContext().stop(getSelf());
              })
          .build();
    }
  }

  /** Answers each note again and again. */
  static final class Courier extends AbstractPersistentActorWithAtLeastOnceDelivery {
    private final String id;

    Courier(String id) {
      this.id = id;
    }

    @Override
    public String persistenceId() {
      return id;
    }

    @Override
    public FiniteDuration redeliverInterval() {
      return FiniteDuration.create(40, TimeUnit.MILLISECONDS);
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
                Note answer = Asker.note(note.id().replace("begin", "end"));
                deliver(getSender().path(), (Long number) -> answer);
              })
          .matchEquals("stop", stop -> getContext().stop(getSelf()))
          .matchAny(question -> getSender().tell(question, getSelf()))
          .build();
    }
  }
}
