package io.causeline.monitor.peer;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts what an operator should know of. Any thread may call it. */
public final class Counters {
  private static final Logger LOG = LoggerFactory.getLogger("causeline.monitor");

  /** The JVM's own exit code when its heap is full. */
  private static final int HALT_CODE = 3;

  private static final int CAUSES_MAX = 16;

  /** What is counted, with its name on the status page. */
  public enum Count {
    BAD_CONNECTIONS("badConnectionsTotal"),
    RELAYS_DROPPED("relaysDroppedTotal"),
    BATCHES_SERVED("batchesServedTotal"),
    RESENDS("resendsAskedTotal"),
    DISK_ERRORS("diskErrorsTotal"),
    SKIPS("skipsTotal"),

    ENGINE_RESTARTS("engineRestartsTotal"),
    INTERNAL_ERRORS("internalErrorsTotal");

    private final String label;

    Count(String label) {
      this.label = label;
    }
  }

  private final Map<Count, AtomicLong> counts = new EnumMap<>(Count.class);
  private final PhaseLog phases = new PhaseLog();
  private final Runnable halt;

  public Counters() {
    // Shutdown hooks would wait for the very thread that has failed.
    this(() -> Runtime.getRuntime().halt(HALT_CODE));
  }

  /** {@code halt} ends the process. */
  public Counters(Runnable halt) {
    this.halt = halt;
    for (Count count : Count.values()) {
      counts.put(count, new AtomicLong());
    }
  }

  public PhaseLog phases() {
    return phases;
  }

  public long add(Count count) {
    return counts.computeIfAbsent(count, unused -> new AtomicLong()).incrementAndGet();
  }

  /** Counts a problem and logs it, ever more rarely, so that a flood cannot fill the disk. */
  public void warn(Count count, String problem) {
    long total = add(count);
    if (worthLogging(total)) {
      LOG.warn("{} ({} {})", problem, count.label, total);
    }
  }

  /** Counts and logs a failure of this program, and halts the process if it is fatal. */
  public void bug(Throwable failure) {
    if (isFatal(failure)) {
      try {
        LOG.error("this monitor cannot go on, and halts", failure);
      } finally {
        halt.run();
      }
    } else if (worthLogging(add(Count.INTERNAL_ERRORS))) {
      LOG.error("internal error", failure);
    }
  }

  /**
   * Whether the process is past repair, as when direct memory runs out, which the JVM's {@code
   * ExitOnOutOfMemoryError} does not cover. The others take over from a monitor that is gone, and
   * it can be restarted. One that half works helps nobody.
   */
  public static boolean isFatal(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(CAUSES_MAX)
        .filter(cause -> !(cause instanceof AssertionError || cause instanceof StackOverflowError))
        .anyMatch(Error.class::isInstance);
  }

  public Map<String, Long> snapshot() {
    Map<String, Long> snapshot = new TreeMap<>();
    counts.forEach((count, total) -> snapshot.put(count.label, total.get()));
    return snapshot;
  }

  private static boolean worthLogging(long total) {
    return total <= 32 || Long.bitCount(total) == 1;
  }
}
