package io.causeline.monitor;

import java.nio.file.Path;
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
 * @param logBytes the most disk that recent batches may take
 */
public record MonitorConfig(
    Path dir,
    MonitorAddress self,
    String bindHost,
    List<MonitorAddress> members,
    @Nullable Path credentials,
    long logBytes) {

  public static final long DEFAULT_LOG_BYTES = 8L << 30;

  /** What a monitor's JVM needs, besides a heap size. */
  public static final List<String> JVM_FLAGS =
      List.of(
          "-XX:+UseParallelGC",
          "-XX:ParallelGCThreads=2",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData");

  public MonitorConfig {
    members = List.copyOf(members);
    if (members.isEmpty() || members.stream().distinct().count() < members.size()) {
      throw new IllegalArgumentException("list each of the cluster's monitors once: " + members);
    }
    if (credentials == null && !MonitorAddress.isLoopback(bindHost)) {
      throw new IllegalArgumentException(
          "listening on " + bindHost + " needs credentials: only loopback may go without them");
    }
    if (logBytes < 1 << 20) {
      throw new IllegalArgumentException("the batch log needs at least 1 MiB");
    }
  }

  /** A monitor that listens on its own address, with the default limits. */
  public static MonitorConfig of(
      Path dir, MonitorAddress self, List<MonitorAddress> members, @Nullable Path credentials) {
    return new MonitorConfig(dir, self, self.host(), members, credentials, DEFAULT_LOG_BYTES);
  }
}
