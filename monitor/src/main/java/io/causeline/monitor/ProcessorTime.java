package io.causeline.monitor;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashSet;
import java.util.Set;

/** The processor time that some threads have taken, ended ones too. Any thread may call it. */
final class ProcessorTime {
  private final ThreadMXBean system = ManagementFactory.getThreadMXBean();
  private final Set<Thread> running = new HashSet<>();
  private long endedNanos;

  /** Counts the present thread, all of whose work is {@code life}. */
  void run(Runnable life) {
    begin();
    try {
      life.run();
    } finally {
      end();
    }
  }

  private synchronized void begin() {
    running.add(Thread.currentThread());
  }

  private synchronized void end() {
    running.remove(Thread.currentThread());
    endedNanos += nanos(Thread.currentThread());
  }

  synchronized long micros() {
    return (endedNanos + running.stream().mapToLong(this::nanos).sum()) / 1_000;
  }

  @SuppressWarnings("deprecation") // Java 17 has no threadId.
  private long nanos(Thread thread) {
    return system.getThreadCpuTime(thread.getId());
  }
}
