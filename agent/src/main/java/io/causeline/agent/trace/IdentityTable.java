package io.causeline.agent.trace;

import edu.umd.cs.findbugs.annotations.SuppressFBWarnings;
import io.causeline.recorder.jit.DontInline;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A concurrent map that compares its keys by identity and keeps none of them alive. */
public final class IdentityTable<V> {
  private static final int AT_HAND = 64;

  /** Each entry maps to itself. */
  private final ConcurrentHashMap<Object, Entry<V>> entries = new ConcurrentHashMap<>();

  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  /**
   * Some entries, by their hash. A new one takes its place, and a reader takes only a free place,
   * so that threads do not fight over one.
   */
  @SuppressWarnings("unchecked")
  private final @Nullable Entry<V>[] atHand = (Entry<V>[]) new Entry<?>[AT_HAND];

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public @Nullable V get(Object key) {
    int hash = System.identityHashCode(key);
    Entry<V> near = atHand[hash & (AT_HAND - 1)];
    V value = near != null && near.get() == key ? near.value : null;
    return value != null ? value : find(key, hash);
  }

  @DontInline
  private @Nullable V find(Object key, int hash) {
    Entry<V> found = entries.get(new Sought(key, hash));
    if (found == null) {
      return null;
    }
    Entry<V> near = atHand[hash & (AT_HAND - 1)];
    if (near == null || near.value == null || near.refersTo(null)) {
      atHand[hash & (AT_HAND - 1)] = found;
    }
    return found.value;
  }

  /** Replaces a key's value atomically. Null stands for none. */
  @SuppressWarnings("ReferenceEquality") // An older entry of the same key equals the fresh one.
  public @Nullable V update(Object key, UnaryOperator<@Nullable V> change) {
    for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
      entries.remove(gone);
      ((Entry<?>) gone).value = null;
    }
    Entry<V> fresh = new Entry<>(key, collected);
    AtomicReference<@Nullable V> result = new AtomicReference<>();
    Entry<V> kept =
        entries.compute(
            fresh,
            (unused, old) -> {
              Entry<V> entry = old == null ? fresh : old;
              V changed = change.apply(entry.value);
              entry.value = changed;
              result.setPlain(changed);
              return changed == null ? null : entry;
            });
    if (kept == fresh) {
      atHand[fresh.hash & (AT_HAND - 1)] = fresh;
    }
    return result.get();
  }

  /** Finds an entry. A weak reference would be several times dearer to make. */
  private record Sought(Object key, int hash) {
    @Override
    @SuppressFBWarnings("EQ_CHECK_FOR_OPERAND_NOT_COMPATIBLE_WITH_THIS")
    public boolean equals(@Nullable Object other) {
      return other instanceof Entry<?> entry && entry.get() == key;
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private static final class Entry<V> extends WeakReference<Object> {
    final int hash;

    /** Null once the entry has left the table. */
    volatile @Nullable V value;

    Entry(Object key, ReferenceQueue<Object> collected) {
      super(key, collected);
      hash = System.identityHashCode(key);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object key = get();
      return other == this || (key != null && other instanceof Entry<?> that && that.refersTo(key));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
