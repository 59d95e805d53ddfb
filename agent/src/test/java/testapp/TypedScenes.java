package testapp;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.Props;
import org.apache.pekko.actor.typed.SupervisorStrategy;
import org.apache.pekko.actor.typed.eventstream.EventStream;
import org.apache.pekko.actor.typed.internal.pubsub.TopicImpl;
import org.apache.pekko.actor.typed.javadsl.AbstractBehavior;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.AskPattern;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.actor.typed.javadsl.Receive;
import org.apache.pekko.actor.typed.javadsl.Routers;
import org.apache.pekko.actor.typed.pubsub.Topic;
import org.apache.pekko.actor.typed.receptionist.Receptionist;
import org.apache.pekko.actor.typed.receptionist.ServiceKey;
import org.apache.pekko.japi.function.Function2;
import org.apache.pekko.pattern.StatusReply;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;

/** Typed actors. */
record TypedScenes(ActorSystem<?> system) {
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final Duration SHORT = Duration.ofMillis(20);

  /** What an actor does with a note. */
  interface Deed {
    void on(Got got, ActorContext<Note> context) throws Exception;
  }

  /** The adapted form of a note, which a step is never named after. */
  record Adapted(Note note) {}

  void playAll() throws Exception {
    Scene.play("typedStash", 1 + 4 + 4, this::stash);
    Scene.play("stopInUnstash", 3, this::stopInUnstash);
    Scene.play("stashedAgain", 1 + 2 + 1, this::stashedAgain);
    Scene.play("adapter", 3, this::adapter);
    Scene.play("contextAsk", 1 + 2 + 2, this::contextAsk);
    Scene.play("pipeToSelf", 4, this::pipeToSelf);
    Scene.play("typedTimers", 3, this::timers);
    Scene.play("typedRouters", 0, this::routers);
    Scene.play("backoff", 4, this::backoff);
    Scene.play("fullBackoff", 2, this::fullBackoff);
    Scene.play("eventSourced", 1 + 8 + 7, this::eventSourced);
    Scene.play("topic", 0, this::topic);
    Scene.play("kinds", 2, this::kinds);
  }

  static Behavior<Note> doer(Deed deed) {
    return Behaviors.receive(
        (context, note) -> {
          deed.on(step(context, note), context);
          return Behaviors.same();
        });
  }

  static Got step(ActorContext<?> context, Note note) {
    return Scene.step(context.getSelf().path().name(), note);
  }

  @SuppressWarnings("unchecked")
  static <T> ActorRef<T> replyTo(Got got) {
    return (ActorRef<T>) got.note().with();
  }

  <T> ActorRef<T> spawn(String name, Behavior<T> behavior) {
    return system.systemActorOf(behavior, Scene.named(name), Props.empty());
  }

  ActorRef<Note> sink(String name) {
    return spawn(name, doer((got, context) -> {}));
  }

  void once(String name, Deed deed) {
    spawn(name, doer(deed)).tell(Note.root("go"));
  }

  private ActorRef<Note> echo() {
    return spawn("echo", doer((got, context) -> replyTo(got).tell(got.then("answer"))));
  }

  private void stash() {
    ActorRef<Note> sink = sink("sink");
    Behavior<Note> open = doer((got, context) -> sink.tell(got.then("passed")));
    Behavior<Note> closed =
        Behaviors.withStash(
            10,
            stash ->
                Behaviors.receive(
                    (context, note) -> {
                      if (!note.is("open")) {
                        stash.stash(note);
                        return Behaviors.same();
                      }
                      Got got = step(context, note);
                      Behavior<Note> next = stash.unstashAll(open);
                      sink.tell(got.then("afterwards"));
                      return next;
                    }));
    ActorRef<Note> gate = spawn("gate", closed);
    once(
        "source",
        (got, context) -> {
          gate.tell(got.then("held"));
          gate.tell(got.then("held"));
          gate.tell(got.then("held"));
          gate.tell(got.then("open"));
        });
  }

  /** The second held note is copied and then goes to dead letters, so it is no step. */
  private void stopInUnstash() {
    copyingGate(
        List.of("held", "left", "open"),
        (context, note) -> {
          step(context, note);
          return Behaviors.stopped();
        });
  }

  /** The held note's first copy goes back into the stash, so only its second is a step. */
  private void stashedAgain() {
    copyingGate(
        List.of("held", "open", "open"),
        (context, note) -> {
          step(context, note);
          return Behaviors.same();
        });
  }

  /** Holds notes back, and copies them as it unstashes, until the last of these. */
  private void copyingGate(
      List<String> notes, Function2<ActorContext<Note>, Note, Behavior<Note>> afterwards) {
    Iterator<String> opens = notes.stream().filter("open"::equals).iterator();
    Behavior<Note> closed =
        Behaviors.withStash(
            10,
            stash ->
                Behaviors.receive(
                    (context, note) -> {
                      if (!note.is("open")) {
                        stash.stash(note);
                        return Behaviors.same();
                      }
                      opens.next();
                      step(context, note);
                      Behavior<Note> next =
                          opens.hasNext() ? Behaviors.same() : Behaviors.receive(afterwards);
                      return stash.unstash(next, stash.size(), held -> held.with("copy"));
                    }));
    ActorRef<Note> gate = spawn("gate", closed);
    once("source", (got, context) -> notes.forEach(what -> gate.tell(got.then(what))));
  }

  /** An actor that starts something on its first note, and logs the adapted notes that follow. */
  private void adapting(BiConsumer<Got, ActorContext<Object>> start) {
    Behavior<Object> behavior =
        Behaviors.receive(
            (context, message) -> {
              if (message instanceof Adapted adapted) {
                step(context, adapted.note());
              } else if (((Note) message).is("go")) {
                start.accept(step(context, (Note) message), context);
              } else {
                step(context, (Note) message);
              }
              return Behaviors.same();
            });
    spawn("asker", behavior).tell(Note.root("go"));
  }

  private void adapter() {
    ActorRef<Note> echo = echo();
    adapting(
        (got, context) ->
            echo.tell(got.then("question").with(context.messageAdapter(Note.class, Adapted::new))));
  }

  private void contextAsk() {
    ActorRef<Note> echo = echo();
    ActorRef<Note> status =
        spawn(
            "status",
            doer((got, context) -> replyTo(got).tell(StatusReply.success(got.then("answer")))));
    adapting(
        (got, context) -> {
          context.ask(
              Note.class, echo, LONG, got.then("plain")::with, (note, no) -> new Adapted(note));
          context.askWithStatus(
              Note.class, status, LONG, got.then("status")::with, (note, no) -> new Adapted(note));
        });
  }

  private void pipeToSelf() {
    ActorRef<Note> mute = sink("mute");
    adapting(
        (got, context) -> {
          context.pipeToSelf(CompletableFuture.supplyAsync(() -> 1), (one, no) -> got.then("done"));
          context.ask(
              Note.class, mute, SHORT, got.then("question")::with, (no, late) -> got.then("late"));
        });
  }

  private void timers() {
    Behavior<Note> timed =
        Behaviors.withTimers(
            timers ->
                doer(
                    (got, context) -> {
                      if (got.is("arm")) {
                        timers.startSingleTimer("key", got.then("stale"), Duration.ofMillis(1));
                        Thread.sleep(60);
                        timers.startTimerAtFixedRate("key", got.then("fresh"), SHORT);
                      } else if (got.is("fresh")) {
                        timers.cancelAll();
                        context.setReceiveTimeout(SHORT, got.then("idle"));
                      } else {
                        context.cancelReceiveTimeout();
                      }
                    }));
    spawn("timed", timed).tell(Note.root("arm"));
  }

  private void routers() throws InterruptedException {
    ServiceKey<Note> key = ServiceKey.create(Note.class, "workers");
    ActorRef<Note> pool = spawn("pool", Routers.pool(2, doer((got, context) -> {})));
    ActorRef<Note> group = spawn("group", Routers.group(key));
    system.receptionist().tell(Receptionist.register(key, sink("member")));
    Behavior<Receptionist.Listing> listener =
        Behaviors.receive(
            (context, listing) -> {
              Scene.other(context.getSelf().path().name(), "Listing", Note.root(""));
              return Behaviors.same();
            });
    system.receptionist().tell(Receptionist.find(key, spawn("listener", listener)));
    Scene.await(1);
    once(
        "source",
        (got, context) -> {
          pool.tell(got.then("pooled"));
          group.tell(got.then("grouped"));
        });
    Scene.await(3);
  }

  /** The supervisor stashes what arrives while it waits to restart the actor. */
  private void backoff() {
    Behavior<Note> fragile =
        doer(
            (got, context) -> {
              if (got.is("throw")) {
                throw new IllegalStateException("as planned");
              }
            });
    SupervisorStrategy strategy =
        SupervisorStrategy.restartWithBackoff(SHORT, SHORT, 0).withLoggingEnabled(false);
    ActorRef<Note> actor = spawn("fragile", Behaviors.supervise(fragile).onFailure(strategy));
    once(
        "source",
        (got, context) -> List.of("throw", "next", "last").forEach(w -> actor.tell(got.then(w))));
  }

  /** The supervisor has room for one note, and drops the next. */
  private void fullBackoff() {
    Behavior<Note> fragile =
        doer(
            (got, context) -> {
              if (got.is("throw")) {
                List.of("kept", "dropped").forEach(w -> context.getSelf().tell(got.then(w)));
                throw new IllegalStateException("as planned");
              }
            });
    SupervisorStrategy strategy =
        SupervisorStrategy.restartWithBackoff(SHORT, SHORT, 0)
            .withStashCapacity(1)
            .withLoggingEnabled(false);
    spawn("fragile", Behaviors.supervise(fragile).onFailure(strategy)).tell(Note.root("throw"));
  }

  private void eventSourced() {
    ActorRef<Note> sink = sink("sink");
    ActorRef<Note> account = spawn("account", Account.create(sink));
    List<String> commands =
        List.of("write", "read", "read", "hold", "write", "write", "read", "release");
    once("source", (got, context) -> commands.forEach(what -> account.tell(got.then(what))));
  }

  static final class Account extends EventSourcedBehavior<Note, String, String> {
    private final ActorContext<Note> context;
    private final ActorRef<Note> sink;

    static Behavior<Note> create(ActorRef<Note> sink) {
      return Behaviors.setup(context -> new Account(context, sink));
    }

    Account(ActorContext<Note> context, ActorRef<Note> sink) {
      super(PersistenceId.ofUniqueId(context.getSelf().path().name()));
      this.context = context;
      this.sink = sink;
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public EventHandler<String, String> eventHandler() {
      return (state, event) -> event;
    }

    @Override
    public CommandHandler<Note, String, String> commandHandler() {
      return (state, note) -> {
        if (note.is("hold") && !state.equals("release")) {
          return Effect().stash();
        }
        Got got = step(context, note);
        if (got.is("release")) {
          return Effect().persist("release").thenUnstashAll();
        }
        return (got.is("write") ? Effect().persist("write") : Effect().none())
            .thenRun(() -> sink.tell(got.then("done")));
      };
    }
  }

  private void topic() throws InterruptedException {
    ActorRef<Topic.Command<Note>> topic = spawn("topic", Topic.create(Note.class, "news"));
    topic.tell(Topic.subscribe(sink("reader")));
    system.eventStream().tell(new EventStream.Subscribe<>(Note.class, sink("listener")));
    // A topic drops what is published until the receptionist has listed it.
    while (AskPattern.<Topic.Command<Note>, TopicImpl.TopicStats>ask(
                topic, TopicImpl.GetTopicStats::new, LONG, system.scheduler())
            .toCompletableFuture()
            .join()
            .topicInstanceCount()
        == 0) {
      Thread.sleep(10);
    }
    once(
        "source",
        (got, context) -> {
          topic.tell(Topic.publish(got.then("published")));
          system.eventStream().tell(new EventStream.Publish<>(got.then("event")));
        });
    Scene.await(3);
  }

  private void kinds() {
    spawn("object", Behaviors.setup(Dock::new)).tell(Note.root("hello"));
    spawn("function", Truck.create()).tell(Note.root("hello"));
  }

  static final class Dock extends AbstractBehavior<Note> {
    Dock(ActorContext<Note> context) {
      super(context);
    }

    @Override
    public Receive<Note> createReceive() {
      return newReceiveBuilder().onAnyMessage(note -> log(getContext(), note)).build();
    }
  }

  static final class Truck {
    private Truck() {}

    static Behavior<Note> create() {
      Behavior<Note> behavior =
          Behaviors.setup(
              context -> Behaviors.receive(Note.class).onAnyMessage(n -> log(context, n)).build());
      return Behaviors.supervise(behavior).onFailure(SupervisorStrategy.restart());
    }
  }

  private static Behavior<Note> log(ActorContext<Note> context, Note note) {
    step(context, note);
    return Behaviors.same();
  }
}
