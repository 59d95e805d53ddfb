import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.pekko.Done;
import org.apache.pekko.actor.AddressFromURIString;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.SnapshotOffer;
import org.apache.pekko.persistence.state.DurableStateStoreProvider;
import org.apache.pekko.persistence.state.javadsl.DurableStateStore;
import org.apache.pekko.persistence.state.javadsl.DurableStateUpdateStore;
import org.apache.pekko.persistence.state.javadsl.GetObjectResult;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.state.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.state.javadsl.DurableStateBehavior;
import scala.concurrent.Future;
import scala.jdk.javaapi.FutureConverters;

/**
 * {@link Fleet} with two more targets. "Summary:ID" is an entity with durable state. "own:cache-ID"
 * is a persistent actor that saves only snapshots, once the line "cache ID" has spawned it.
 */
public class Stores {
  /** Durable state that several JVMs share. Each object is a file with its revision. */
  public static class FileStore implements DurableStateStoreProvider, DurableStateUpdateStore<Object> {
    private static Path file(String id) {
      return Path.of(System.getProperty("journal"), id + ".state");
    }

    private static <T> CompletionStage<T> now(Callable<T> work) {
      try {
        return CompletableFuture.completedFuture(work.call());
      } catch (Exception e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    @Override
    public CompletionStage<GetObjectResult<Object>> getObject(String id) {
      return now(() -> {
        if (!Files.exists(file(id))) {
          return new GetObjectResult<>(Optional.empty(), 0);
        }
        int revision = Integer.parseInt(Files.readString(file(id)));
        return new GetObjectResult<>(Optional.of(revision), revision);
      });
    }

    @Override
    public CompletionStage<Done> upsertObject(String id, long revision, Object value, String tag) {
      return now(() -> {
        Files.writeString(file(id), "" + revision);
        return Done.done();
      });
    }

    @Override
    public CompletionStage<Done> deleteObject(String id) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletionStage<Done> deleteObject(String id, long revision) {
      throw new UnsupportedOperationException();
    }

    @Override
    public DurableStateStore<Object> javadslDurableStateStore() {
      return this;
    }

    @Override
    public org.apache.pekko.persistence.state.scaladsl.DurableStateStore<Object> scaladslDurableStateStore() {
      return new org.apache.pekko.persistence.state.scaladsl.DurableStateUpdateStore<Object>() {
        public Future<org.apache.pekko.persistence.state.scaladsl.GetObjectResult<Object>> getObject(String id) {
          return FutureConverters.asScala(FileStore.this.getObject(id).thenApply(GetObjectResult::toScala));
        }

        public Future<Done> upsertObject(String id, long revision, Object value, String tag) {
          return FutureConverters.asScala(FileStore.this.upsertObject(id, revision, value, tag));
        }

        public Future<Done> deleteObject(String id) {
          throw new UnsupportedOperationException();
        }

        public Future<Done> deleteObject(String id, long revision) {
          throw new UnsupportedOperationException();
        }
      };
    }
  }

  /** It writes for a Book or a Pay, and only reads for the rest. */
  public static class Summary extends DurableStateBehavior<Object, Integer> {
    private final Fleet.Life life;

    Summary(String id) {
      super(PersistenceId.ofUniqueId(System.getProperty("prefix", "") + id));
      life = new Fleet.Life("Summary:" + id);
    }

    @Override
    public Integer emptyState() {
      return 0;
    }

    @Override
    public CommandHandler<Object, Integer> commandHandler() {
      return (count, command) -> {
        Fleet.Step step = (Fleet.Step) command;
        String own = life.note(step);
        System.out.println("summary " + step.getClass().getSimpleName() + " " + count);
        boolean writes = step instanceof Fleet.Book || step instanceof Fleet.Pay;
        var effect = (writes ? Effect().persist(count + 1) : Effect().none())
            .thenRun(() -> Fleet.go(step.k(), own, step.route()));
        return step.route().startsWith("stop") ? effect.thenStop() : effect;
      };
    }
  }

  /** It saves a snapshot for each Pay, and persists one event for a Book and 3,000 for a Close. */
  public static class Cache extends AbstractPersistentActor {
    private final Fleet.Life life;
    private final String id;
    private int paid;

    public Cache(String id) {
      this.id = id;
      life = new Fleet.Life("cache-" + id);
    }

    @Override
    public String persistenceId() {
      return "cache-" + id;
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder()
          .match(SnapshotOffer.class, offer -> paid = (Integer) offer.snapshot())
          .matchAny(other -> {})
          .build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Fleet.Step.class, step -> {
            System.out.println("cache " + step.getClass().getSimpleName() + " " + paid);
            if (step instanceof Fleet.Book) {
              persist(step.id(), event -> {});
            } else if (step instanceof Fleet.Close) {
              persistAll(java.util.Collections.nCopies(3000, step.id()), event -> {});
            } else if (step instanceof Fleet.Pay) {
              saveSnapshot(++paid);
            }
            if (life.take(step)) {
              getContext().stop(getSelf());
            }
          })
          .matchAny(other -> {})
          .build();
    }
  }

  public static void main(String[] arguments) throws Exception {
    System.setProperty("pekko.persistence.state.plugin", "file-store");
    System.setProperty("file-store.class", FileStore.class.getName());
    System.setProperty("pekko.persistence.snapshot-store.plugin", "pekko.persistence.snapshot-store.local");
    System.setProperty("pekko.persistence.snapshot-store.local.dir", System.getProperty("journal") + "/snapshots");
    Fleet.node = arguments[0];
    Fleet.start(arguments[1], arguments[2], arguments[3]);
    ClusterSharding.get(Adapter.toTyped(Fleet.system)).init(
        Entity.of(EntityTypeKey.create(Object.class, "Summary"), entity -> new Summary(entity.getEntityId())));
    System.out.println("stores");
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      String[] words = line.split(" ", 2);
      if (words[0].equals("cache")) {
        Fleet.OWN.put("own:cache-" + words[1], Fleet.system.actorOf(Props.create(Cache.class, words[1])));
      } else if (words[0].equals("down")) {
        Cluster.get(Fleet.system).down(AddressFromURIString.parse("pekko://" + words[1]));
      } else {
        new Thread(() -> Fleet.go(words[0], "-", words[1])).start();
      }
    }
  }
}
