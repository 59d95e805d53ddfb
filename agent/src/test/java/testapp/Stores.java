package testapp;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.pekko.Done;
import org.apache.pekko.persistence.AtomicWrite;
import org.apache.pekko.persistence.state.DurableStateStoreProvider;
import org.apache.pekko.persistence.state.scaladsl.DurableStateStore;
import org.apache.pekko.persistence.state.scaladsl.DurableStateUpdateStore;
import org.apache.pekko.persistence.state.scaladsl.GetObjectResult;
import scala.Option;
import scala.concurrent.Future;

/** Persistence plugins that keep nothing but revisions. */
public final class Stores {
  private Stores() {}

  /** Rejects an event that is an exception, and waits for one that is a future. */
  public static class Journal extends Dialect.Journal {
    @Override
    Future<Iterable<Optional<Exception>>> write(Iterable<AtomicWrite> writes) {
      List<Optional<Exception>> results = new ArrayList<>();
      Future<?> written = Future.unit();
      for (AtomicWrite write : writes) {
        Object event = write.payload().head().payload();
        results.add(event instanceof Exception why ? Optional.of(why) : Optional.empty());
        written = event instanceof Future<?> gate ? gate : written;
      }
      return written.map(unused -> results, context().dispatcher());
    }
  }

  /** A store for durable state, and its own provider. */
  @SuppressWarnings("deprecation")
  public static final class States
      implements DurableStateStoreProvider, DurableStateUpdateStore<Object> {
    private final Map<String, Long> revisions = new ConcurrentHashMap<>();

    @Override
    public DurableStateStore<Object> scaladslDurableStateStore() {
      return this;
    }

    @Override
    public org.apache.pekko.persistence.state.javadsl.DurableStateStore<Object>
        javadslDurableStateStore() {
      return null;
    }

    @Override
    public Future<GetObjectResult<Object>> getObject(String id) {
      return Future.successful(
          new GetObjectResult<>(Option.empty(), revisions.getOrDefault(id, 0L)));
    }

    @Override
    public Future<Done> upsertObject(String id, long revision, Object value, String tag) {
      revisions.put(id, revision);
      return Future.successful(Done.done());
    }

    @Override
    public Future<Done> deleteObject(String id) {
      return Future.successful(Done.done());
    }

    @Override
    public Future<Done> deleteObject(String id, long revision) {
      return deleteObject(id);
    }
  }
}
