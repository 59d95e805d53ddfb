package io.causeline.recorder;

import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import org.jspecify.annotations.Nullable;

/**
 * A cache by class, with no lock. Writers copy it, so a race can lose an entry, which is then made
 * again. Unlike a {@link ClassValue}, it leaves nothing behind in the application's classes.
 */
public final class ClassTable<V> {
  /** Each class, then its value. Never more than a quarter full. */
  private volatile @Nullable Object[] entries = new Object[2];

  @SuppressWarnings("unchecked")
  @ForceInline
  public @Nullable V get(Class<?> type) {
    Object[] table = entries;
    int at = System.identityHashCode(type) & (table.length - 2);
    return (V) table[(table[at] == type ? at : slot(table, type)) + 1];
  }

  public V put(Class<?> type, V value) {
    Object[] old = entries;
    int count = 1;
    for (int at = 0; at < old.length; at += 2) {
      count += old[at] == null ? 0 : 1;
    }
    Object[] table = new Object[16 * Integer.highestOneBit(count)];
    for (int at = 0; at < old.length; at += 2) {
      Object key = old[at];
      if (key != null) {
        System.arraycopy(old, at, table, slot(table, key), 2);
      }
    }
    int slot = slot(table, type);
    table[slot] = type;
    table[slot + 1] = value;
    entries = table;
    return value;
  }

  public void clear() {
    entries = new Object[2];
  }

  @DontInline
  private static int slot(@Nullable Object[] table, Object type) {
    int mask = table.length - 2;
    int at = System.identityHashCode(type) & mask;
    while (table[at] != type && table[at] != null) {
      at = (at + 2) & mask;
    }
    return at;
  }
}
