package io.causeline.cli.operate;

import io.causeline.api.Refusal;
import io.causeline.api.Status;
import io.causeline.ledger.disk.DiskRoom;
import io.causeline.monitor.MonitorConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * What each monitor needs to keep so many days of the load between two readings.
 *
 * @param archiveBytesPerMessage in all monitors' archives
 * @param coresInUse by all monitors
 * @param stateBytes with its checkpoints, as large as it is now
 * @param archiveHeapBytes the least heap whose archive may index so many slices
 * @param cores so that any two monitors may fail, and the rest are half idle
 */
record Forecast(
    double days,
    int monitors,
    long messagesPerSecond,
    long archiveBytesPerMessage,
    double coresInUse,
    long archiveBytes,
    long logBytes,
    long stateBytes,
    long reportBytes,
    long diskBytes,
    long archiveHeapBytes,
    int cores) {
  private static final int DAY_SECONDS = 86_400;

  /** The default of {@code --log-minutes}. */
  private static final int LOG_SECONDS = 600;

  /** A slice takes 90 bytes, and the archive at most a twelfth of the heap. */
  private static final int HEAP_BYTES_PER_SLICE = 90 * 12;

  /** The state itself, and the checkpoints of three monitors' partitions. */
  private static final int STATE_COPIES = 4;

  private static final double PACE_TOLERANCE = 0.1;

  /** The cluster at one moment. */
  record Reading(Status status, long reportBytes) {
    double sum(String figure) {
      return status.monitors().stream().mapToDouble(it -> of(it.figures(), figure)).sum();
    }

    double lagSeconds() {
      return status.monitors().stream().mapToDouble(it -> of(it.figures(), "lagMs")).max().orElse(0)
          / 1e3;
    }

    private static double of(Map<String, Number> figures, String name) {
      return figures.getOrDefault(name, 0).doubleValue();
    }
  }

  static Forecast of(double days, Reading first, Reading last) {
    double seconds = secondsBetween(first.status.now(), last.status.now());
    refuseIfDisturbed(first, last, seconds);
    int monitors = last.status.monitors().size();
    double messages = gain("messagesCheckedTotal", first, last);
    double slices = gain("archiveSlicesTotal", first, last);
    if (messages == 0) {
      throw Refusal.unavailable("the monitors checked no message; run the application first");
    } else if (slices == 0 || last.sum("archiveStopped") > 0) {
      throw Refusal.unavailable("an archive is switched off or has no room, so it shows no growth");
    }
    double archived =
        Math.max(
            0, gain("archiveBytes", first, last) + gain("archiveDroppedBytesTotal", first, last));
    double cores = gain("cpuSecondsTotal", first, last) / seconds;
    double scale = days * DAY_SECONDS / seconds;
    long archive = Math.round(archived * scale / monitors);
    long log = settable(gain("logAddedBytesTotal", first, last) * LOG_SECONDS / seconds / monitors);
    long state = settable(STATE_COPIES * last.sum("stateBytes") / monitors);
    long reports = Math.round(Math.max(0, last.reportBytes - first.reportBytes) * scale);
    return new Forecast(
        days,
        monitors,
        Math.round(messages / seconds),
        Math.round(archived / messages),
        Math.round(100 * cores) / 100.0,
        archive,
        log,
        state,
        reports,
        DiskRoom.diskToHold(archive + log + state + reports),
        Math.round(slices * scale / monitors * HEAP_BYTES_PER_SLICE),
        (int) Math.max(1, Math.ceil(2 * cores / Math.max(1, monitors - 2))));
  }

  /** A monitor refuses a smaller log or state. */
  private static long settable(double bytes) {
    return Math.max(MonitorConfig.DISK_BYTES_MIN, Math.round(bytes));
  }

  /** A restart sets the counters back, and catching up is faster than the load. */
  private static void refuseIfDisturbed(Reading first, Reading last, double seconds) {
    List<Status.Monitor> before = first.status.monitors();
    List<Status.Monitor> after = last.status.monitors();
    for (int at = 0; at < after.size(); at++) {
      Status.Monitor now = after.get(at);
      Status.Monitor then = before.size() == after.size() ? before.get(at) : null;
      if (then == null
          || !then.name().equals(now.name())
          || !then.works()
          || !now.works()
          || Reading.of(now.figures(), "cpuSecondsTotal")
              < Reading.of(then.figures(), "cpuSecondsTotal")) {
        throw Refusal.unavailable(now.name() + " was not up all the time; ask again when it is");
      }
    }
    Instant from = first.status.checkedThrough();
    Instant to = last.status.checkedThrough();
    // The overdue gap keeps checkedThrough moving, however late the checking is.
    if (from == null
        || to == null
        || Math.abs(last.lagSeconds() - first.lagSeconds()) > PACE_TOLERANCE * seconds
        || Math.abs(secondsBetween(from, to) - seconds) > PACE_TOLERANCE * seconds) {
      throw Refusal.unavailable(
          "checking fell behind or caught up meanwhile, so this is not what the load costs");
    }
  }

  private static double gain(String figure, Reading first, Reading last) {
    return last.sum(figure) - first.sum(figure);
  }

  private static double secondsBetween(Instant from, Instant to) {
    return Duration.between(from, to).toMillis() / 1e3;
  }
}
