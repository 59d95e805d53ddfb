package io.causeline.agent.trace.tasks;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable multiset of objects, which branches on the bits of their identity hashes. A change
 * copies one leaf and the path to it. An entry is a value, or a {@link Weak} of one.
 */
interface IdentityTree {
  int LEAF_MAX = 256;

  /** Here and below, {@code bit} is the one of the hash on which this level branches. */
  IdentityTree with(Object entry, int hash, int bit);

  /** Null if the value is not there. */
  @Nullable IdentityTree without(Object value, int hash, int bit);

  /** An entry whose value has been collected is left out. */
  default IdentityTree with(Object entry) {
    Object value = Weak.valueOf(entry);
    return value == null ? this : with(entry, System.identityHashCode(value), 1);
  }

  /** Null if the value is not there. */
  default @Nullable IdentityTree without(Object value) {
    // An object's first hash takes a call into the JVM.
    return this instanceof Leaf
        ? without(value, 0, 1)
        : without(value, System.identityHashCode(value), 1);
  }

  record Branch(IdentityTree clear, IdentityTree set) implements IdentityTree {
    @Override
    public IdentityTree with(Object entry, int hash, int bit) {
      return (hash & bit) == 0
          ? new Branch(clear.with(entry, hash, bit << 1), set)
          : new Branch(clear, set.with(entry, hash, bit << 1));
    }

    @Override
    public @Nullable IdentityTree without(Object value, int hash, int bit) {
      boolean isClear = (hash & bit) == 0;
      IdentityTree rest = (isClear ? clear : set).without(value, hash, bit << 1);
      if (rest == null) {
        return null;
      }
      return isClear ? joined(rest, set) : joined(clear, rest);
    }

    private static IdentityTree joined(IdentityTree clear, IdentityTree set) {
      if (clear instanceof Leaf one
          && set instanceof Leaf other
          && one.entries.length + other.entries.length <= LEAF_MAX / 2) {
        return one.plus(other.entries);
      }
      return new Branch(clear, set);
    }
  }

  final class Leaf implements IdentityTree {
    final Object[] entries;

    Leaf(Object[] entries) {
      this.entries = entries;
    }

    @Override
    public IdentityTree with(Object entry, int hash, int bit) {
      // When the bits have run out, all of the leaf's hashes are equal.
      return entries.length < LEAF_MAX || bit == 0
          ? plus(entry)
          : split(bit).with(entry, hash, bit);
    }

    Leaf plus(Object... more) {
      Object[] all = Arrays.copyOf(entries, entries.length + more.length);
      System.arraycopy(more, 0, all, entries.length, more.length);
      return new Leaf(all);
    }

    /** It leaves out what has been collected. */
    private IdentityTree split(int bit) {
      List<Object> clear = new ArrayList<>();
      List<Object> set = new ArrayList<>();
      for (Object entry : entries) {
        Object value = Weak.valueOf(entry);
        if (value != null) {
          ((System.identityHashCode(value) & bit) == 0 ? clear : set).add(entry);
        }
      }
      return Branch.joined(new Leaf(clear.toArray()), new Leaf(set.toArray()));
    }

    @Override
    public @Nullable IdentityTree without(Object value, int hash, int bit) {
      int at = indexOf(value);
      if (at < 0) {
        return null;
      }
      Object[] rest = Arrays.copyOf(entries, entries.length - 1);
      System.arraycopy(entries, at + 1, rest, at, rest.length - at);
      return new Leaf(rest);
    }

    private int indexOf(Object value) {
      // The first pass is the quick one, since it looks into no entry.
      for (int at = 0; at < entries.length; at++) {
        if (entries[at] == value) {
          return at;
        }
      }
      for (int at = 0; at < entries.length; at++) {
        if (entries[at] instanceof Weak weak && weak.refersTo(value)) {
          return at;
        }
      }
      return -1;
    }
  }

  final class Weak extends WeakReference<Object> {
    Weak(Object value) {
      super(value);
    }

    static @Nullable Object valueOf(Object entry) {
      return entry instanceof Weak weak ? weak.get() : entry;
    }
  }
}
