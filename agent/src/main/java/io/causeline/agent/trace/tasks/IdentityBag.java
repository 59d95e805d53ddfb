package io.causeline.agent.trace.tasks;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of objects by their identity, with no lock. It takes little more than a reference for
 * each, where a hash table would take several times that.
 *
 * <p>It is an immutable tree that branches on the bits of identity hashes. A change copies one leaf
 * and the path to it.
 */
final class IdentityBag {
  private static final int LEAF_MAX = 256;
  private static final Leaf EMPTY = new Leaf(new Object[0]);

  private final AtomicReference<Tree> root = new AtomicReference<>(EMPTY);

  /** Whether it has room without branching, which it has for a few hundred objects. */
  boolean isSmall() {
    return root.get() instanceof Leaf;
  }

  /** Adds the object, and keeps it alive until it is removed. */
  void add(Object value) {
    root.updateAndGet(tree -> tree.with(value, System.identityHashCode(value), 1));
  }

  /** Adds the object for as long as it lives. That takes about 32 bytes more. */
  void addWeakly(Object value) {
    Weak entry = new Weak(value);
    root.updateAndGet(tree -> tree.with(entry, System.identityHashCode(value), 1));
  }

  /** Removes the object once. False if it is not there. */
  boolean remove(Object value) {
    while (true) {
      Tree before = Objects.requireNonNull(root.get());
      Tree after = before.without(value, System.identityHashCode(value), 1);
      if (after == null || root.compareAndSet(before, after)) {
        return after != null;
      }
    }
  }

  /** In both methods, {@code bit} is the one of the hash on which this level branches. */
  private interface Tree {
    Tree with(Object entry, int hash, int bit);

    /** Null if the value is not there. */
    @Nullable Tree without(Object value, int hash, int bit);
  }

  private record Branch(Tree clear, Tree set) implements Tree {
    @Override
    public Tree with(Object entry, int hash, int bit) {
      return (hash & bit) == 0
          ? new Branch(clear.with(entry, hash, bit << 1), set)
          : new Branch(clear, set.with(entry, hash, bit << 1));
    }

    @Override
    public @Nullable Tree without(Object value, int hash, int bit) {
      boolean isClear = (hash & bit) == 0;
      Tree rest = (isClear ? clear : set).without(value, hash, bit << 1);
      if (rest == null) {
        return null;
      }
      return isClear ? joined(rest, set) : joined(clear, rest);
    }

    private static Tree joined(Tree clear, Tree set) {
      if (clear instanceof Leaf one
          && set instanceof Leaf other
          && one.entries.length + other.entries.length <= LEAF_MAX / 2) {
        return one.plus(other.entries);
      }
      return new Branch(clear, set);
    }
  }

  private static final class Leaf implements Tree {
    /** Each is a value, or a {@link Weak} of one. */
    final Object[] entries;

    Leaf(Object[] entries) {
      this.entries = entries;
    }

    @Override
    public Tree with(Object entry, int hash, int bit) {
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
    private Tree split(int bit) {
      List<Object> clear = new ArrayList<>();
      List<Object> set = new ArrayList<>();
      for (Object entry : entries) {
        Object value = entry instanceof Weak weak ? weak.get() : entry;
        if (value != null) {
          ((System.identityHashCode(value) & bit) == 0 ? clear : set).add(entry);
        }
      }
      return Branch.joined(new Leaf(clear.toArray()), new Leaf(set.toArray()));
    }

    @Override
    public @Nullable Tree without(Object value, int hash, int bit) {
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

  private static final class Weak extends WeakReference<Object> {
    Weak(Object value) {
      super(value);
    }
  }
}
