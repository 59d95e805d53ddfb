package testapp;

import java.time.Duration;
import java.util.List;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.Terminated;
import org.apache.pekko.actor.typed.internal.PoisonPill$;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.query.EventEnvelope;
import org.apache.pekko.persistence.query.Offset;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;
import org.apache.pekko.persistence.typed.javadsl.SignalHandler;
import org.apache.pekko.persistence.typed.state.javadsl.DurableStateBehavior;
import scala.concurrent.Promise;

/** Persistence off its usual path: what is dropped, rejected or interleaved with a write. */
record PersistenceScenes(TypedScenes typed) {
  private static final String JOURNAL = "scripted-journal";

  /** As in testapp.conf. */
  private static final int STASH_CAPACITY = 10;

  void playAll() throws Exception {
    Scene.play("durableState", 1 + 3 + 3, this::durableState);
    Scene.play("fullInternalStash", 2 + STASH_CAPACITY, this::fullInternalStash);
    Scene.play("stoppingInWrite", 2, this::stoppingInWrite);
    Scene.play("deathInWrite", 4, this::deathInWrite);
    Scene.play("transformedCommand", 2, this::transformedCommand);
    Scene.play("rejectedWrite", 3, this::rejectedWrite);
    Scene.play("persistentMachine", 2, this::persistentMachine);
    Scene.play("queryResult", 2, this::queryResult);
  }

  private void durableState() {
    ActorRef<Note> sink = typed.sink("sink");
    ActorRef<Note> state =
        typed.spawn("state", Behaviors.setup(c -> new Durable(c, "state", sink)));
    typed.once(
        "source",
        (got, context) -> List.of("write", "read", "write").forEach(w -> state.tell(got.then(w))));
  }

  /** The last note finds the stash full, and is dropped. */
  private void fullInternalStash() {
    write(
        (got, context, written) -> {
          for (int i = 0; i <= STASH_CAPACITY; i++) {
            context.getSelf().tell(got.then("read"));
          }
          written.success("");
        });
  }

  /** Sharding stops an entity with this pill. What follows it is discarded. */
  private void stoppingInWrite() {
    write(
        (got, context, written) -> {
          context.getSelf().<Object>unsafeUpcast().tell(PoisonPill$.MODULE$);
          context.getSelf().tell(got.then("read"));
          written.success("");
        });
  }

  /** A death notice is not stashed, so it is a step between the command and its callback. */
  private void deathInWrite() {
    ActorRef<Note> mortal =
        typed.spawn(
            "mortal",
            Behaviors.receive(
                (context, note) -> {
                  TypedScenes.step(context, note);
                  return Behaviors.stopped();
                }));
    Note write = Note.root("write");
    Note stop = new Got(Scene.named("writer"), write).then("stop");
    Note death = new Got(mortal.path().name(), stop).then("died");
    Writer.Deed watch =
        (got, context, written) -> {
          context.watch(mortal);
          mortal.tell(stop);
        };
    typed.spawn("writer", writer(watch)).tell(write.with(death));
  }

  /** The command waits for recovery as another object than the one that was sent. */
  private void transformedCommand() {
    Behavior<Note> writer = writer((got, context, written) -> written.success(""));
    Behavior<Note> copying =
        Behaviors.transformMessages(Note.class, writer, to -> to.matchAny(n -> n.with("copy")));
    typed.spawn("writer", copying).tell(Note.root("write"));
  }

  private void rejectedWrite() {
    tellClassic(Props.create(Rejected.class, typed.sink("sink")), Note.root("write"));
  }

  private void persistentMachine() {
    tellClassic(Props.create(Machine.class), Note.root("arm"));
  }

  private void queryResult() {
    typed.once(
        "source",
        (got, context) ->
            tellClassic(
                Props.create(Projection.class),
                new EventEnvelope(Offset.noOffset(), "id", 1, got.then("event"), 0)));
  }

  private void write(Writer.Deed deed) {
    typed.spawn("writer", writer(deed)).tell(Note.root("write"));
  }

  private Behavior<Note> writer(Writer.Deed deed) {
    ActorRef<Note> sink = typed.sink("sink");
    return Behaviors.setup(
        context -> new Writer(context, context.getSelf().path().name(), sink, deed));
  }

  private void tellClassic(Props props, Object message) {
    var system = (org.apache.pekko.actor.ExtendedActorSystem) Adapter.toClassic(typed.system());
    Doer.tell(system.systemActorOf(props, Scene.named("classic")), message);
  }

  /** Writes once, until a scenario's code or a death notice lets the write end. */
  static final class Writer extends EventSourcedBehavior<Note, Object, String> {
    interface Deed {
      void on(Got got, ActorContext<Note> context, Promise<String> written);
    }

    private final ActorContext<Note> context;
    private final ActorRef<Note> sink;
    private final Deed deed;
    private final Promise<String> written = Promise.apply();
    private Got write;

    Writer(ActorContext<Note> context, String id, ActorRef<Note> sink, Deed deed) {
      super(PersistenceId.ofUniqueId(id));
      this.context = context;
      this.sink = sink;
      this.deed = deed;
    }

    @Override
    public String journalPluginId() {
      return JOURNAL;
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public EventHandler<String, Object> eventHandler() {
      return (state, event) -> state;
    }

    @Override
    public CommandHandler<Note, Object, String> commandHandler() {
      return (state, note) -> {
        Got got = TypedScenes.step(context, note);
        if (!got.is("write")) {
          return Effect().none();
        }
        write = got;
        deed.on(got, context, written);
        return Effect().persist(written.future()).thenRun(() -> sink.tell(got.then("done")));
      };
    }

    @Override
    public SignalHandler<String> signalHandler() {
      return newSignalHandlerBuilder()
          .onSignal(
              Terminated.class,
              (state, notice) -> {
                Scene.other(write.actor(), "Terminated", (Note) write.note().with());
                written.success("");
              })
          .build();
    }
  }

  static final class Durable extends DurableStateBehavior<Note, String> {
    private final ActorContext<Note> context;
    private final ActorRef<Note> sink;

    Durable(ActorContext<Note> context, String id, ActorRef<Note> sink) {
      super(PersistenceId.ofUniqueId(id));
      this.context = context;
      this.sink = sink;
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public org.apache.pekko.persistence.typed.state.javadsl.CommandHandler<Note, String>
        commandHandler() {
      return (state, note) -> {
        Got got = TypedScenes.step(context, note);
        return (got.is("write") ? Effect().persist("written") : Effect().none())
            .thenRun(() -> sink.tell(got.then("done")));
      };
    }
  }

  /** Takes another step before it learns that its write was rejected. */
  static final class Rejected extends AbstractPersistentActor {
    private final ActorRef<Note> sink;
    private Got write;

    Rejected(ActorRef<Note> sink) {
      this.sink = sink;
    }

    @Override
    public String persistenceId() {
      return getSelf().path().name();
    }

    @Override
    public String journalPluginId() {
      return JOURNAL;
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder().build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Note.class, n -> on(Scene.step(persistenceId(), n))).build();
    }

    private void on(Got got) {
      if (got.is("write")) {
        write = got;
        Doer.tell(getSelf(), got.then("read"));
        persistAsync(new IllegalStateException("as planned"), event -> {});
      }
    }

    @Override
    public void onPersistRejected(Throwable cause, Object event, long sequenceNr) {
      sink.tell(write.then("refused"));
    }
  }

  @SuppressWarnings("deprecation")
  static final class Machine
      extends org.apache.pekko.persistence.fsm.AbstractPersistentFSM<Machine.Only, String, String> {
    record Only(String identifier)
        implements org.apache.pekko.persistence.fsm.PersistentFSM.FSMState {}

    Machine() {
      startWith(new Only("only"), "");
      when(
          new Only("only"),
          matchEvent(
              Note.class,
              (note, data) -> {
                Got got = Scene.step(persistenceId(), note);
                if (got.is("arm")) {
                  startSingleTimer("key", got.then("fired"), Duration.ofMillis(1));
                }
                return stay();
              }));
    }

    @Override
    public String persistenceId() {
      return getSelf().path().name();
    }

    @Override
    public Class<String> domainEventClass() {
      return String.class;
    }

    @Override
    public String applyEvent(String event, String data) {
      return data;
    }
  }

  static final class Projection extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              EventEnvelope.class,
              found -> Scene.other(getSelf().path().name(), "EventEnvelope", (Note) found.event()))
          .build();
    }
  }
}
