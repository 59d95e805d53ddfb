package io.causeline.agent.trace;

import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Forgets each key a fixed time after it was put. It never looks at one that is younger. */
public final class ExpiringMap<V> {
  private record Put(Object key, long atNanos) {}

  private final Map<Object, V> values = new ConcurrentHashMap<>();
  private final Queue<Put> oldestFirst = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean expiring = new AtomicBoolean();
  private final long keptNanos;
  private final LongSupplier nanos;

  public ExpiringMap(Duration kept, LongSupplier nanos) {
    keptNanos = kept.toNanos();
    this.nanos = nanos;
  }

  public void put(Object key, V value) {
    expire();
    values.put(key, value);
    oldestFirst.add(new Put(key, nanos.getAsLong()));
  }

  /** Replaces a key's value, if it has one. Null removes it. */
  public void update(Object key, Function<V, @Nullable V> change) {
    values.computeIfPresent(key, (same, value) -> change.apply(value));
  }

  public boolean isEmpty() {
    return values.isEmpty();
  }

  /** Drops what is too old, unless another thread is doing so. */
  public void expire() {
    if (hasExpired() && expiring.compareAndSet(false, true)) {
      try {
        while (hasExpired()) {
          values.remove(oldestFirst.remove().key);
        }
      } finally {
        expiring.set(false);
      }
    }
  }

  private boolean hasExpired() {
    Put oldest = oldestFirst.peek();
    return oldest != null && nanos.getAsLong() - oldest.atNanos > keptNanos;
  }
}
