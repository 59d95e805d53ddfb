package io.causeline.agent.trace.tasks;

import edu.umd.cs.findbugs.annotations.SuppressFBWarnings;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.fetched.QueuedValues;
import java.lang.ref.WeakReference;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that leave a pool's queue behind the pool's back. Their givers must be forgotten, or they
 * would be taken for those of a later run of the same object.
 */
public final class Discards {
  /** A pool holds its queue, so a strong reference would keep both alive. */
  private static final IdentityTable<WeakReference<Object>> POOLS = new IdentityTable<>();

  /** The latest task that an iterator has given to the thread. */
  private static final ThreadLocal<WeakReference<@Nullable Object>> ITERATED =
      ThreadLocal.withInitial(() -> new WeakReference<>(null));

  /** Stands in for the argument of a queue's {@code remove}, and learns which task equals it. */
  private static final class Sought {
    final Object wanted;
    @Nullable Object found;

    Sought(Object wanted) {
      this.wanted = wanted;
    }

    @Override
    @SuppressFBWarnings("EQ_UNUSUAL")
    public boolean equals(@Nullable Object task) {
      found = task;
      return wanted.equals(task);
    }

    @Override
    public int hashCode() {
      return wanted.hashCode();
    }
  }

  /** Stands in for the target of a queue's {@code drainTo}, which only adds to it. */
  private static final class Drain extends AbstractCollection<Object> {
    final Object queue;
    final Collection<Object> target;

    Drain(Object queue, Collection<Object> target) {
      this.queue = queue;
      this.target = target;
    }

    @Override
    public boolean add(Object task) {
      boolean changed = target.add(task);
      try {
        removed(queue, task);
        QueuedValues.taken(queue, task);
      } catch (Throwable failure) {
        Frames.hookFailed(failure);
      }
      return changed;
    }

    @Override
    public Iterator<Object> iterator() {
      return target.iterator();
    }

    @Override
    public int size() {
      return target.size();
    }
  }

  private Discards() {}

  public static void register(Object pool, Object queue) {
    Object other = poolOf(queue);
    POOLS.update(queue, earlier -> new WeakReference<>(pool));
    // Pools that share a queue take each other's tasks, and only the JDK's queues have hooks.
    RootTasks.seeRemovals(pool, other == null && queue.getClass().getClassLoader() == null);
    if (other != null) {
      RootTasks.seeRemovals(other, false);
    }
  }

  /** Begins or ends a call that accounts for what it removes, as the pool's own do. */
  public static void account(boolean begins) {
    Frames.withLane().accounting += begins ? 1 : -1;
  }

  public static void removed(Object queue, @Nullable Object element) {
    if (element instanceof Runnable && Frames.withLane().accounting == 0) {
      Object pool = poolOf(queue);
      if (pool != null) {
        Tasks.discard(pool, element);
      }
    }
  }

  public static void iterated(@Nullable Object element) {
    if (element instanceof Runnable) {
      ITERATED.set(new WeakReference<>(element));
    }
  }

  public static void removedByIterator(Object queue) {
    removed(queue, ITERATED.get().get());
  }

  /** What the queue is to look for in place of this. Null if its removals do not matter. */
  public static @Nullable Object seek(Object queue, Object wanted) {
    return isWatched(queue) ? new Sought(wanted) : null;
  }

  /** Notes that the queue has removed the last task that it compared with this. */
  public static void removedSought(Object queue, @Nullable Object given) {
    if (given instanceof Sought sought) {
      removed(queue, sought.found);
    }
  }

  /** What the queue is to be drained to in place of this. Null if its removals do not matter. */
  public static @Nullable Collection<Object> drain(Object queue, Collection<Object> target) {
    return isWatched(queue) || QueuedValues.hasHadAny(queue) ? new Drain(queue, target) : null;
  }

  /** Begins a removal that visits the whole queue. Returns what that holds, if it is a pool's. */
  public static Object @Nullable [] beginSeveral(Collection<?> queue) {
    if (!isWatched(queue)) {
      return null;
    }
    Object[] before = queue.toArray();
    account(true);
    return before;
  }

  /** A task that a worker has taken meanwhile may count as removed, and have an unknown past. */
  public static void endSeveral(Collection<?> queue, Object[] before) {
    account(false);
    IdentityHashMap<Object, Integer> left = new IdentityHashMap<>();
    for (Object task : queue.toArray()) {
      left.merge(task, 1, Integer::sum);
    }
    for (Object task : before) {
      if (left.getOrDefault(task, 0) == 0) {
        removed(queue, task);
      } else {
        left.merge(task, -1, Integer::sum);
      }
    }
  }

  private static boolean isWatched(Object queue) {
    return poolOf(queue) != null && Frames.withLane().accounting == 0;
  }

  private static @Nullable Object poolOf(Object queue) {
    WeakReference<Object> pool = POOLS.get(queue);
    return pool == null ? null : pool.get();
  }
}
