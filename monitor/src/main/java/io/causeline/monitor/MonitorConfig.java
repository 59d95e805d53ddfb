package io.causeline.monitor;

import io.causeline.monitor.net.MonitorAddress;
import io.causeline.monitor.peer.MonitorState;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to run one monitor. A setting that cannot work is refused with a message for the operator.
 *
 * @param dir this monitor's own data folder
 * @param self the address at which agents, clients and other monitors reach this one
 * @param bindHost the interface to listen on, usually {@code self.host()}
 * @param members the cluster's first members; once it has formed, the ledger's list counts. A
 *     monitor that is not among them waits to be added
 * @param credentials the folder with this monitor's certificate; needed off loopback
 * @param webhooks where reports and gaps are posted
 * @param logBytes the most disk that recent batches may take
 * @param logAge how long they are kept within that size
 * @param archiveBytes the most disk that old slices may take
 * @param archiveAge how long they are kept within that size
 * @param archiveCopies how many monitors keep each of the slices that this one links
 * @param stateBytes the most disk that open matches and look-back events may take
 * @param threads how many threads may check at once
 */
public record MonitorConfig(
    Path dir,
    MonitorAddress self,
    String bindHost,
    List<MonitorAddress> members,
    @Nullable Path credentials,
    List<URI> webhooks,
    long logBytes,
    Duration logAge,
    long archiveBytes,
    Duration archiveAge,
    int archiveCopies,
    long stateBytes,
    int threads) {

  public static final long DEFAULT_LOG_BYTES = 8L << 30;
  public static final Duration DEFAULT_LOG_AGE = Duration.ofMinutes(10);
  public static final long DEFAULT_ARCHIVE_BYTES = 8L << 30;
  public static final Duration DEFAULT_ARCHIVE_AGE = Duration.ofDays(2);
  public static final long DEFAULT_STATE_BYTES = 16L << 30;

  public static final long DISK_BYTES_MIN = 16 << 20;
  private static final int DEFAULT_THREADS_MAX = 16;

  private static final int ARCHIVE_DAYS_MAX = 365;

  public MonitorConfig {
    members = List.copyOf(members);
    if (members.isEmpty() || members.stream().distinct().count() < members.size()) {
      throw new IllegalArgumentException("list each of the cluster's monitors once: " + members);
    }
    if (credentials == null && !MonitorAddress.isLoopback(bindHost)) {
      throw new IllegalArgumentException(
          "listening on " + bindHost + " needs credentials: only loopback may go without them");
    }
    if (logBytes < DISK_BYTES_MIN || stateBytes < DISK_BYTES_MIN) {
      throw new IllegalArgumentException("the log and the state each need at least 16m of disk");
    }
    if (logAge.isNegative() || logAge.compareTo(Duration.ofDays(365)) > 0) {
      throw new IllegalArgumentException("the log's age must be between 0 and 365 days");
    }
    if (archiveBytes < DISK_BYTES_MIN) {
      throw new IllegalArgumentException("the archive needs at least 16m of disk");
    }
    if (archiveAge.isNegative() || archiveAge.toDays() > ARCHIVE_DAYS_MAX) {
      throw new IllegalArgumentException(
          "the archive's age must be between 0 and " + ARCHIVE_DAYS_MAX + " days");
    }
    if (archiveCopies < 1 || archiveCopies > MonitorState.COPIES) {
      throw new IllegalArgumentException(
          "the archive can have 1 to " + MonitorState.COPIES + " copies");
    }
    if (threads < 1) {
      throw new IllegalArgumentException("a monitor needs at least one thread for checking");
    }
  }

  /** A monitor that listens on its own address, with the default limits. */
  public static MonitorConfig of(
      Path dir, MonitorAddress self, List<MonitorAddress> members, @Nullable Path credentials) {
    return new MonitorConfig(
        dir,
        self,
        self.host(),
        members,
        credentials,
        List.of(),
        DEFAULT_LOG_BYTES,
        DEFAULT_LOG_AGE,
        DEFAULT_ARCHIVE_BYTES,
        DEFAULT_ARCHIVE_AGE,
        MonitorState.COPIES,
        DEFAULT_STATE_BYTES,
        defaultThreads());
  }

  public static int defaultThreads() {
    return Math.min(DEFAULT_THREADS_MAX, Runtime.getRuntime().availableProcessors());
  }

  /** The archive keeps a quarter, for the searches of what is being checked. */
  long archiveBytesForBacklog() {
    return archiveAge.isZero() ? 0 : archiveBytes / 4 * 3;
  }
}
