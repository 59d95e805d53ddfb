package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Queued;
import java.util.Objects;
import java.util.concurrent.FutureTask;

/**
 * The tasks that wait in one thread pool whose givers had no past. A batch may queue millions,
 * which is too many for a weak reference each. So a long queue's are held as the queue holds them,
 * if none can leave it unseen.
 *
 * <p>A future has room for its first pool. That needs no lock, since a future runs only once: if
 * two threads race for it, it is unknown anyway which of its runs will count.
 */
final class RootTasks {
  private static final IdentityTable<RootTasks> BY_POOL = new IdentityTable<>();

  private final IdentityBag waiting = new IdentityBag();
  private volatile boolean seesRemovals;

  private RootTasks() {}

  /** Says whether {@link #take} is called for each task that leaves this pool's queue. */
  static void seeRemovals(Object pool, boolean all) {
    of(pool).seesRemovals = all;
  }

  static void add(Object pool, Object task) {
    if (task instanceof FutureTask<?> future
        && future instanceof Queued own
        && own.causelineRootsPool() == null) {
      own.causelineRootsPool(pool);
      return;
    }
    RootTasks tasks = of(pool);
    if (tasks.seesRemovals && !tasks.waiting.isSmall()) {
      tasks.waiting.add(task);
    } else {
      tasks.waiting.addWeakly(task);
    }
  }

  /** Returns false if it does not wait. */
  static boolean take(Object pool, Object task) {
    if (task instanceof FutureTask<?> future
        && future instanceof Queued own
        && own.causelineRootsPool() == pool) {
      own.causelineRootsPool(null);
      return true;
    }
    RootTasks tasks = BY_POOL.get(pool);
    return tasks != null && tasks.waiting.remove(task);
  }

  private static RootTasks of(Object pool) {
    RootTasks known = BY_POOL.get(pool);
    return known != null
        ? known
        : Objects.requireNonNull(BY_POOL.update(pool, old -> old == null ? new RootTasks() : old));
  }
}
