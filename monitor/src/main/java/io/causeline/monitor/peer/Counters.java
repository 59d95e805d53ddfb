package io.causeline.monitor.peer;

import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts what an operator should know of. Any thread may call it. */
public final class Counters {
  private static final Logger LOG = LoggerFactory.getLogger("causeline.monitor");

  /** What is counted, with its name on the status page. */
  public enum Count {
    BAD_CONNECTIONS("badConnectionsTotal"),
    RELAYS_DROPPED("relaysDroppedTotal"),
    BATCHES_SERVED("batchesServedTotal"),
    HOLES("holesTotal"),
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

  public Counters() {
    for (Count count : Count.values()) {
      counts.put(count, new AtomicLong());
    }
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

  /** Counts and logs a failure of this program. */
  public void bug(Throwable failure) {
    if (worthLogging(add(Count.INTERNAL_ERRORS))) {
      LOG.error("internal error", failure);
    }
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
