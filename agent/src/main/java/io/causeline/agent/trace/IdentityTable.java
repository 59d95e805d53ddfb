package io.causeline.agent.trace;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A concurrent map that compares its keys by identity and keeps none of them alive. */
public final class IdentityTable<V> {
  private final ConcurrentHashMap<Key, V> entries = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public @Nullable V get(Object key) {
    return entries.get(new Key(key, null));
  }

  /** Replaces a key's value atomically. Null stands for none. */
  public @Nullable V update(Object key, UnaryOperator<@Nullable V> change) {
    for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
      entries.remove((Key) gone);
    }
    return entries.compute(new Key(key, collected), (unused, old) -> change.apply(old));
  }

  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object key, @Nullable ReferenceQueue<Object> collected) {
      super(key, collected);
      hash = System.identityHashCode(key);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object key = get();
      return other == this || (key != null && other instanceof Key that && that.refersTo(key));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
