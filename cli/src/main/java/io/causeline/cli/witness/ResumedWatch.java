package io.causeline.cli.witness;

import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.api.model.KubernetesResourceList;
import io.fabric8.kubernetes.api.model.ListOptions;
import io.fabric8.kubernetes.api.model.ListOptionsBuilder;
import io.fabric8.kubernetes.client.Watch;
import io.fabric8.kubernetes.client.Watcher;
import io.fabric8.kubernetes.client.WatcherException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows one kind of Kubernetes' objects. A connection that has died with no reset looks like a
 * quiet one, so each is soon replaced. The next goes on from the last version that was seen, and so
 * tells even of an object that was changed and deleted meanwhile.
 */
final class ResumedWatch<T extends HasMetadata> {
  private static final Duration CONNECTION_LIFE = Duration.ofSeconds(20);

  interface Changes<T> {
    /** A new object is its own {@code before}. */
    void note(T before, T now, boolean deleted);
  }

  private final Supplier<KubernetesResourceList<T>> lister;
  private final BiFunction<ListOptions, Watcher<T>, Watch> connector;
  private final Changes<T> changes;

  // Only the caller of keepUp uses these two.
  private @Nullable Watch connection;
  private long connectedAt;

  private final Map<String, T> byName = new HashMap<>();
  private @Nullable Listener listener;

  /** Null if all objects must be listed first. */
  private @Nullable String version;

  ResumedWatch(
      Supplier<KubernetesResourceList<T>> lister,
      BiFunction<ListOptions, Watcher<T>, Watch> connector,
      Changes<T> changes) {
    this.lister = lister;
    this.connector = connector;
    this.changes = changes;
  }

  /** Connects anew if that is due. If the client throws, the next call tries again. */
  void keepUp(long nanos) {
    if (connection != null && isListening() && nanos - connectedAt < CONNECTION_LIFE.toNanos()) {
      return;
    }
    disconnect();
    Listener next = new Listener();
    String from = listenOnlyTo(next);
    ListOptions options =
        new ListOptionsBuilder()
            .withResourceVersion(from != null ? from : replaceAll(lister.get()))
            .withAllowWatchBookmarks(true)
            .build();
    connection = connector.apply(options, next);
    connectedAt = nanos;
  }

  /** It keeps its place for the next {@link #keepUp}. */
  void disconnect() {
    listenOnlyTo(null);
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private synchronized boolean isListening() {
    return listener != null;
  }

  /** Returns the version to go on from. */
  private synchronized @Nullable String listenOnlyTo(@Nullable Listener next) {
    listener = next;
    return version;
  }

  private synchronized String replaceAll(KubernetesResourceList<T> all) {
    Map<String, T> gone = new HashMap<>(byName);
    for (T object : all.getItems()) {
      gone.remove(object.getMetadata().getName());
      note(object, false);
    }
    gone.values().forEach(object -> note(object, true));
    version = all.getMetadata().getResourceVersion();
    return version;
  }

  private void note(T object, boolean deleted) {
    String name = object.getMetadata().getName();
    T before = deleted ? byName.remove(name) : byName.put(name, object);
    changes.note(before == null ? object : before, object, deleted);
  }

  /** Hears one connection. What that brings after it was replaced is out of order. */
  private final class Listener implements Watcher<T> {
    @Override
    public void eventReceived(Action action, T object) {
      synchronized (ResumedWatch.this) {
        if (listener == this && action != Action.ERROR) {
          if (action != Action.BOOKMARK) {
            note(object, action == Action.DELETED);
          }
          version = object.getMetadata().getResourceVersion();
        }
      }
    }

    @Override
    public void onClose(WatcherException cause) {
      synchronized (ResumedWatch.this) {
        // The client mends a broken connection itself, so this version cannot be resumed.
        if (listener == this) {
          listener = null;
          version = null;
        }
      }
    }
  }
}
