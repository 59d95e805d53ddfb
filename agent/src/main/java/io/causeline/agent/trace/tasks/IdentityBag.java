package io.causeline.agent.trace.tasks;

import static java.util.Objects.requireNonNull;

import io.causeline.agent.trace.tasks.IdentityTree.Leaf;
import io.causeline.agent.trace.tasks.IdentityTree.Weak;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of objects by their identity, with no lock. It takes little more than a reference for
 * each, where a hash table would take several times that.
 *
 * <p>It is quickest when objects leave in the order in which they came, as a queue's tasks do. They
 * wait in a line, and only those that a search has to pass move to a tree.
 */
final class IdentityBag {
  private static final int CHUNK_MIN = 8;
  private static final int CHUNK_MAX = 256;

  /** A search moves so many at a time, so that a rival's change undoes little work. */
  private static final int MOVED_MAX = 16;

  /** In place of an entry that has left the line. */
  private static final Object GONE = new Object();

  /** A stretch of the line. Its places are filled in order, and once. */
  @SuppressWarnings("serial")
  private static final class Chunk extends AtomicReferenceArray<@Nullable Object> {
    /** How many places lie before it. */
    final long start;

    /** The chunk itself once the front has passed it, so that its garbage keeps no other alive. */
    final AtomicReference<@Nullable Chunk> next = new AtomicReference<>();

    /** All places before this one are filled. Any earlier value will do. */
    int filled;

    Chunk(long start) {
      super((int) Math.min(CHUNK_MAX, start + CHUNK_MIN));
      this.start = start;
    }

    Chunk next() {
      if (next.get() == null) {
        next.compareAndSet(null, new Chunk(start + length()));
      }
      return requireNonNull(next.get());
    }
  }

  /** The bag holds the tree's entries, and the line's from this place on. */
  private record Front(IdentityTree tree, Chunk chunk, int at) {}

  /** The line's last chunk, or an earlier one. */
  private volatile Chunk back = new Chunk(0);

  private final AtomicReference<Front> front =
      new AtomicReference<>(new Front(new Leaf(new Object[0]), back, 0));

  /**
   * The front's chunk, unless the tree has branched. Those who add read this in place of the front,
   * which changes all the time. It may be out of date.
   */
  private volatile @Nullable Chunk firstIfSmall = back;

  /** Whether it has a few hundred objects at most. */
  boolean isSmall() {
    Chunk first = firstIfSmall;
    return first != null && back.start - first.start <= CHUNK_MAX;
  }

  /** Adds the object, and keeps it alive until it is removed. */
  void add(Object value) {
    for (Chunk chunk = back; ; back = chunk = after(chunk)) {
      for (int at = chunk.filled; at < chunk.length(); at++) {
        if (chunk.compareAndSet(at, null, value)) {
          chunk.filled = at + 1;
          return;
        }
      }
    }
  }

  private Chunk after(Chunk full) {
    Chunk next = full.next();
    return next != full ? next : requireNonNull(front.get()).chunk;
  }

  /** Adds the object for as long as it lives. That takes about 32 bytes more. */
  void addWeakly(Object value) {
    Weak entry = new Weak(value);
    if (isSmall()) {
      add(entry);
    } else {
      // Only the tree drops what has been collected, if nothing is ever removed.
      front.updateAndGet(old -> new Front(old.tree.with(entry), old.chunk, old.at));
    }
  }

  /** Removes the object once. False if it is not there. */
  boolean remove(Object value) {
    while (true) {
      Front before = requireNonNull(front.get());
      Chunk chunk = before.chunk;
      int at = before.at;
      Object first = chunk.get(at);
      if (first != null && Weak.valueOf(first) == value) {
        if (advance(before, before.tree, at + 1)) {
          return true;
        }
        continue;
      }
      IdentityTree tree = before.tree.without(value);
      if (tree != null) {
        if (advance(before, tree, at)) {
          return true;
        }
      } else if (first == null) {
        return false;
      } else {
        moveToTree(before, value);
      }
    }
  }

  /** Moves some entries that stand in line before this value. */
  private void moveToTree(Front before, Object value) {
    IdentityTree tree = before.tree;
    int at = before.at;
    for (int end = Math.min(at + MOVED_MAX, before.chunk.length()); at < end; at++) {
      Object entry = before.chunk.get(at);
      if (entry == null || Weak.valueOf(entry) == value) {
        break;
      }
      tree = tree.with(entry);
    }
    advance(before, tree, at);
  }

  /** False if a rival has changed the front, so that what was read from the line may be gone. */
  private boolean advance(Front before, IdentityTree tree, int to) {
    Chunk chunk = before.chunk;
    Front after =
        to < chunk.length() ? new Front(tree, chunk, to) : new Front(tree, chunk.next(), 0);
    if (!front.compareAndSet(before, after)) {
      return false;
    }
    for (int at = before.at; at < to; at++) {
      chunk.setRelease(at, GONE);
    }
    if (after.chunk != chunk) {
      chunk.next.set(chunk);
    }
    Chunk first = tree instanceof Leaf ? after.chunk : null;
    if (firstIfSmall != first) {
      firstIfSmall = first;
    }
    return true;
  }
}
