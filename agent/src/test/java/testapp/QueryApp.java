package testapp;

import java.io.ObjectStreamClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SubmissionPublisher;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.japi.function.Function;
import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.AtomicWrite;
import org.apache.pekko.persistence.PersistentRepr;
import org.apache.pekko.persistence.mock.JdbcLikePlugin;
import org.apache.pekko.persistence.query.EventEnvelope;
import org.apache.pekko.persistence.query.Offset;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;
import org.apache.pekko.stream.javadsl.Source;
import org.reactivestreams.FlowAdapters;
import scala.concurrent.Future;
import scala.jdk.javaapi.CollectionConverters;

/** Actors persist, and streams read their events in envelopes, made as the plugins make them. */
public final class QueryApp {
  private static final List<PersistentRepr> STORED = new CopyOnWriteArrayList<>();
  private static final Semaphore DONE = new Semaphore(0);

  /** The event that the test's plan names. */
  public record Paid(String id) {}

  private QueryApp() {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          String settings =
              """
              pekko.persistence.journal.plugin = kept
              kept.class = "testapp.QueryApp$Journal"
              """;
          ActorSystem system = ActorSystem.create("queries", Scene.config(settings));
          Adapter.spawn(system, new Typed(), "typed").tell("write");
          Errand.await(DONE, 1);
          write(system, "classic", "before", new Paid("c"), new Exception("rejected"), "after");
          // The journal recovers nothing, so this is like a second journal with the same id.
          write(system, "twin", new Paid("twin"));

          query(system, "read", JdbcLikePlugin::envelope);
          query(system, "copied", event -> copy(JdbcLikePlugin.envelope(event)));
          query(system, "typed", event -> typed(event.persistenceId(), event));
          query(system, "row", event -> typed(new String(event.persistenceId()), event));
          fetchInBatch(system);
          long version = ObjectStreamClass.lookup(EventEnvelope.class).getSerialVersionUID();
          System.out.println("serialVersionUID " + version);
        });
  }

  private static void write(ActorSystem system, String name, Object... events) {
    system.actorOf(Props.create(Classic.class), name).tell(List.of(events), ActorRef.noSender());
    Errand.await(DONE, events.length);
  }

  /** All envelopes are made before the first is pushed, and nothing looks inside them. */
  private static void query(ActorSystem system, String name, Function<PersistentRepr, Object> wrap)
      throws Exception {
    List<Object> envelopes = new ArrayList<>();
    for (PersistentRepr event : STORED) {
      envelopes.add(wrap.apply(event));
    }
    read(system, name, Source.from(envelopes));
  }

  /** The JDBC plugin gathers each batch of envelopes with a stream of its own. */
  private static void fetchInBatch(ActorSystem system) {
    var rows = new SubmissionPublisher<PersistentRepr>();
    var batch = JdbcLikePlugin.fetch(FlowAdapters.toPublisher(rows), system);
    while (!rows.hasSubscribers()) {
      Thread.onSpinWait();
    }
    STORED.forEach(rows::submit);
    rows.close();
    read(system, "fetched", Source.completionStage(batch).mapConcat(all -> all));
  }

  private static void read(ActorSystem system, String name, Source<?, ?> envelopes) {
    envelopes
        .zipWithIndex()
        .runForeach(pair -> Errand.run(system, name + " " + pair.second()), system)
        .thenRun(DONE::release);
    Errand.await(DONE, 1);
  }

  private static EventEnvelope copy(EventEnvelope of) {
    return of.copy(of.offset(), of.persistenceId(), of.sequenceNr(), "adapted");
  }

  private static Object typed(String id, PersistentRepr event) {
    return org.apache.pekko.persistence.query.typed.EventEnvelope.create(
        Offset.noOffset(), id, event.sequenceNr(), event.payload(), event.timestamp(), "", 0);
  }

  /** Keeps what it does not reject. */
  public static final class Journal extends Stores.Journal {
    @Override
    Future<Iterable<Optional<Exception>>> write(Iterable<AtomicWrite> writes) {
      for (AtomicWrite write : writes) {
        for (PersistentRepr event : CollectionConverters.asJava(write.payload())) {
          if (!(event.payload() instanceof Exception)) {
            STORED.add(event.withTimestamp(System.currentTimeMillis()));
          }
        }
      }
      return super.write(writes);
    }
  }

  static final class Classic extends AbstractPersistentActor {
    @Override
    public String persistenceId() {
      return "classic";
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder().matchAny(any -> {}).build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(List.class, this::write).build();
    }

    private void write(List<?> events) {
      events.forEach(event -> persistAsync(event, written -> DONE.release()));
    }

    @Override
    public void onPersistRejected(Throwable cause, Object event, long number) {
      DONE.release();
    }
  }

  static final class Typed extends EventSourcedBehavior<String, Paid, String> {
    Typed() {
      super(PersistenceId.ofUniqueId("typed"));
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public CommandHandler<String, Paid, String> commandHandler() {
      return (state, command) ->
          Effect().persist(List.of(new Paid("a"), new Paid("b"))).thenRun(() -> DONE.release());
    }

    @Override
    public EventHandler<String, Paid> eventHandler() {
      return (state, event) -> state;
    }
  }
}
