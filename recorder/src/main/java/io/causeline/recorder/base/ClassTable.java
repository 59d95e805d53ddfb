package io.causeline.recorder.base;

import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A cache by class, whose readers take no lock. It holds only {@link LastingClasses}, and leaves
 * its entry for any other with {@linkplain ClassNotes that class}. An entry may be lost at any
 * time.
 */
public final class ClassTable<V> implements LastingClasses.Holder {
  /** Each class, then its value. Never more than a quarter full. */
  private volatile @Nullable Object[] entries = new Object[2];

  /** The table's name among a class's notes. */
  private volatile Object name = new Object();

  private int count;

  @SuppressWarnings("unchecked")
  @ForceInline
  public @Nullable V get(Class<?> type) {
    Object[] table = entries;
    int at = System.identityHashCode(type) & (table.length - 2);
    return (V) (table[at] == type ? table[at + 1] : find(table, type));
  }

  @DontInline
  private @Nullable Object find(@Nullable Object[] table, Class<?> type) {
    int at = slot(table, type);
    if (table[at] == type) {
      return table[at + 1];
    }
    return LastingClasses.includes(type) ? null : ClassNotes.of(type).get(name);
  }

  public V put(Class<?> type, V value) {
    if (LastingClasses.mayBeHeld(type, this)) {
      hold(type, value);
    } else {
      ClassNotes.of(type).put(name, value);
    }
    return value;
  }

  private synchronized void hold(Class<?> type, V value) {
    Object[] table = 8 * (count + 1) > entries.length ? grown() : entries;
    int at = slot(table, type);
    count += table[at] == null ? 1 : 0;
    // A reader that finds the value must find it whole.
    VarHandle.releaseFence();
    table[at + 1] = value;
    table[at] = type;
    entries = table;
  }

  private Object[] grown() {
    Object[] old = entries;
    Object[] table = new Object[Math.max(16, 2 * old.length)];
    for (int at = 0; at < old.length; at += 2) {
      Object key = old[at];
      if (key != null) {
        System.arraycopy(old, at, table, slot(table, key), 2);
      }
    }
    return table;
  }

  public synchronized void clear() {
    entries = new Object[2];
    name = new Object();
    count = 0;
  }

  @Override
  public void releaseClasses() {
    clear();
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
