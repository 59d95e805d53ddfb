package io.causeline.bench.agent;

import java.lang.management.ManagementFactory;

/** The CPU time that the agent's sender has used, in a process of its own or in this JVM. */
final class SenderClock {
  private SenderClock() {}

  static long nanos() {
    long outside =
        ProcessHandle.current()
            .children()
            .mapToLong(child -> child.info().totalCpuDuration().orElseThrow().toNanos())
            .sum();
    return outside
        + Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("causeline-sender"))
            .mapToLong(
                thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
            .sum();
  }
}
