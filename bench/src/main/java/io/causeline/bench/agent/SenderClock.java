package io.causeline.bench.agent;

import java.io.File;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.stream.Stream;

/** The CPU time that the agent's sender has used, in a process of its own or in this JVM. */
final class SenderClock {
  private SenderClock() {}

  static long nanos() {
    long outside =
        children()
            .mapToLong(child -> child.info().totalCpuDuration().orElseThrow().toNanos())
            .sum();
    return outside
        + Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("causeline-sender"))
            .mapToLong(
                thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
            .sum();
  }

  /** The agent hides its process from {@link ProcessHandle#children}. */
  private static Stream<ProcessHandle> children() {
    return Stream.of(new File("/proc").list((folder, name) -> name.matches("\\d+")))
        .flatMap(id -> ProcessHandle.of(Long.parseLong(id)).stream())
        .filter(process -> process.parent().equals(Optional.of(ProcessHandle.current())));
  }
}
