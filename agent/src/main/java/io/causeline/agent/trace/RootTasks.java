package io.causeline.agent.trace;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How many tasks of each class wait in a thread pool whose givers had no past. A batch may queue
 * millions, so they are only counted.
 */
final class RootTasks {
  /** By the class's name, which keeps no class alive. */
  private static final IdentityTable<Map<String, AtomicLong>> BY_POOL = new IdentityTable<>();

  private RootTasks() {}

  static void add(Object pool, Object task) {
    count(pool, task).incrementAndGet();
  }

  static boolean has(Object pool, Object task) {
    return count(pool, task).get() > 0;
  }

  /** Returns false if none waits. */
  static boolean take(Object pool, Object task) {
    return count(pool, task).getAndUpdate(waiting -> Math.max(0, waiting - 1)) > 0;
  }

  private static AtomicLong count(Object pool, Object task) {
    Map<String, AtomicLong> counts = BY_POOL.get(pool);
    if (counts == null) {
      counts = BY_POOL.update(pool, old -> old == null ? new ConcurrentHashMap<>() : old);
    }
    return Objects.requireNonNull(counts)
        .computeIfAbsent(task.getClass().getName(), unused -> new AtomicLong());
  }
}
