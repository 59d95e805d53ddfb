package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.IdentityTable;
import java.util.Objects;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * The tasks that wait in a thread pool whose givers had no past. A batch may queue millions, so
 * only a hash of each is kept.
 */
final class RootTasks {
  /** Beyond so many more than the queue holds, the oldest were discarded behind the pool's back. */
  private static final long UNQUEUED_MAX = 1 << 16;

  private static final IdentityTable<IntBag> BY_POOL = new IdentityTable<>();

  private RootTasks() {}

  static void add(Object pool, Object task) {
    IntBag waiting = BY_POOL.get(pool);
    if (waiting == null) {
      waiting = BY_POOL.update(pool, old -> old == null ? new IntBag() : old);
    }
    if (Objects.requireNonNull(waiting).add(hashOf(task))) {
      waiting.trimTo(((ThreadPoolExecutor) pool).getQueue().size() + UNQUEUED_MAX);
    }
  }

  static boolean has(Object pool, Object task) {
    IntBag waiting = BY_POOL.get(pool);
    return waiting != null && waiting.contains(hashOf(task));
  }

  /** Returns false if it does not wait. */
  static boolean take(Object pool, Object task) {
    IntBag waiting = BY_POOL.get(pool);
    return waiting != null && waiting.remove(hashOf(task));
  }

  private static int hashOf(Object task) {
    return System.identityHashCode(task) ^ task.getClass().getName().hashCode();
  }
}
