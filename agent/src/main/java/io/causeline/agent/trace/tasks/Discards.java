package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.IdentityTable;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.stream.Stream;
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

  private static final ClassFacts<Boolean> HAS_EQUALS =
      ClassFacts.from(
          type ->
              Stream.of(type.getMethods())
                  .anyMatch(
                      it ->
                          it.getName().equals("equals") && it.getDeclaringClass() != Object.class));

  private static final Object[] THAT_VERY_TASK = {};

  private Discards() {}

  public static void register(Object pool, Object queue) {
    POOLS.update(queue, earlier -> new WeakReference<>(pool));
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

  /** Begins a removal of the task that equals this one. Null unless it needs {@link #endOne}. */
  public static Object @Nullable [] beginOne(Collection<?> queue, Object task) {
    if (HAS_EQUALS.get(task.getClass())) {
      return beginSeveral(queue);
    }
    account(true);
    return THAT_VERY_TASK;
  }

  public static void endOne(Collection<?> queue, Object[] before, @Nullable Object removed) {
    if (before == THAT_VERY_TASK) {
      account(false);
      removed(queue, removed);
    } else {
      endSeveral(queue, before);
    }
  }

  /** Begins a removal of any number. Returns what the queue holds, if it is a pool's. */
  public static Object @Nullable [] beginSeveral(Collection<?> queue) {
    if (poolOf(queue) == null || Frames.withLane().accounting > 0) {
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

  private static @Nullable Object poolOf(Object queue) {
    WeakReference<Object> pool = POOLS.get(queue);
    return pool == null ? null : pool.get();
  }
}
