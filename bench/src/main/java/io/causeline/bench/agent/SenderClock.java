package io.causeline.bench.agent;

import java.lang.management.ManagementFactory;

/** The CPU time that the agent's background threads have used in this JVM. */
final class SenderClock {
  private SenderClock() {}

  static long nanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("causeline-sender"))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
        .sum();
  }
}
