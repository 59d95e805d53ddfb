package io.causeline.recorder;

import io.causeline.recorder.base.HostAndPort;
import io.causeline.recorder.fields.AllowedMethods;
import io.causeline.recorder.ring.Ring;
import io.causeline.wire.Deploy;
import io.causeline.wire.Origin;
import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A recorder's settings.
 *
 * @param monitors the {@code host:port} of at least one monitor, which names the rest
 * @param spoolFolder where batches that no monitor has acknowledged outlive a killed JVM
 * @param ringRecords how many records may wait for the sender: a power of two, 80 bytes each
 * @param spoolBytes how much is kept, off the heap, to be sent again
 * @param clockSkewMicros added to the local clock, for simulations; the recorder measures it away
 * @param container as {@link Origin} has it, for a witness
 */
public record RecorderConfig(
    String name,
    List<String> monitors,
    @Nullable Path credentials,
    @Nullable Path hashKey,
    @Nullable Path spoolFolder,
    int ringRecords,
    int spoolBytes,
    long clockSkewMicros,
    @Nullable String container,
    Deploy deploy) {
  /** A spool this small lies on the heap, so that an application's JVM can have one. */
  public static final int SPOOL_BYTES_MIN = 256 << 10;

  /** Time to give up two monitors that do not answer, and hand the last records to a third. */
  public static final Duration EXIT_WAIT = Duration.ofSeconds(4);

  private static final int NAME_MAX = 200;
  private static final long ROOMY_HEAP_BYTES = 240L << 20;
  private static final Path KERNEL_HOST_NAME = Path.of("/proc/sys/kernel/hostname");
  private static final List<String> OPTIONS =
      List.of(
          "monitors",
          "name",
          "credentials",
          "hash-key",
          "spool",
          "spool-mb",
          "exit-wait",
          "link-hosts",
          "methods",
          "container",
          "service",
          "version");

  public RecorderConfig {
    monitors = List.copyOf(monitors);
    require(!monitors.isEmpty(), "the agent needs monitors=HOST:PORT");
    monitors.forEach(HostAndPort::address);
    require(
        !name.isEmpty() && name.length() <= NAME_MAX,
        "a node's name must have 1 to " + NAME_MAX + " characters");
    require(
        Integer.bitCount(ringRecords) == 1
            && ringRecords >= Ring.RECORDS_MIN
            && ringRecords <= Ring.RECORDS_MAX,
        "a ring holds a power of two from " + Ring.RECORDS_MIN + " to " + Ring.RECORDS_MAX);
    require(
        container == null || container.matches(Origin.CONTAINER),
        "container must be a pod's uid, a slash and a container's name");
    require(spoolBytes >= SPOOL_BYTES_MIN, "a spool needs at least " + SPOOL_BYTES_MIN + " bytes");
  }

  /** With buffers that suit this JVM's heap. */
  public static RecorderConfig of(String name, List<String> monitors) {
    int share = Runtime.getRuntime().maxMemory() >= ROOMY_HEAP_BYTES ? 4 : 1;
    return new RecorderConfig(
        name, monitors, null, null, null, share << 15, share << 23, 0, null, Deploy.UNKNOWN);
  }

  /**
   * Reads the agent's options, such as {@code monitors=a:7400+b:7400,name=dispatch-1}.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static RecorderConfig parse(String options) {
    Map<String, String> given = given(options);
    var unused = LinkHosts.parse(given.get("link-hosts"));
    var unusedMethods = AllowedMethods.parse(given.get("methods"));
    exitWait(options);
    String monitors = given.getOrDefault("monitors", "");
    String name = given.get("name");
    RecorderConfig defaults =
        of(
            name != null ? name : defaultName(),
            monitors.isEmpty() ? List.of() : List.of(monitors.split("\\s*\\+\\s*")));
    String megabytes = given.get("spool-mb");
    require(megabytes == null || megabytes.matches("[1-9][0-9]{0,2}"), "spool-mb must be 1 to 999");
    return new RecorderConfig(
            defaults.name,
            defaults.monitors,
            null,
            path(given.get("hash-key")),
            DefaultSpool.WORD.equals(given.get("spool"))
                ? DefaultSpool.in(DefaultSpool.PARENT, defaults.monitors)
                : path(given.get("spool")),
            defaults.ringRecords,
            megabytes == null ? defaults.spoolBytes : Integer.parseInt(megabytes) << 20,
            0,
            given.get("container"),
            DeploySettings.of(given, System.getProperties(), System.getenv()))
        .withCredentials(path(given.get("credentials")));
  }

  /** How long an exit waits for the monitors to take the last records. */
  public static Duration exitWait(String options) {
    String seconds = given(options).get("exit-wait");
    require(
        seconds == null || seconds.matches("([0-9]|1[0-5])(\\.[0-9]{1,3})?"),
        "exit-wait must be from 0 to 15 seconds");
    return seconds == null ? EXIT_WAIT : Duration.parse("PT" + seconds + "S");
  }

  public static Map<String, String> given(String options) {
    Map<String, String> given = new HashMap<>();
    for (String option : options.isBlank() ? new String[0] : options.split(",")) {
      String[] parts = option.split("=", 2);
      require(
          parts.length == 2 && OPTIONS.contains(parts[0].strip()),
          "unknown agent option '"
              + option
              + "': write NAME=VALUE with a name from "
              + OPTIONS
              + ", and join monitors with +");
      given.put(parts[0].strip(), parts[1].strip());
    }
    return given;
  }

  /**
   * Picks from options that may be wrong what it takes to tell the monitors of a gap: whatever
   * looks like a monitor's address, the name and the credentials. Its buffers are the smallest.
   * Returns null if they name no monitor.
   */
  public static @Nullable RecorderConfig salvage(String options) {
    List<String> monitors = new ArrayList<>();
    String name = defaultName();
    Path credentials = null;
    for (String option : options.split(",", -1)) {
      String key = option.substring(0, option.indexOf('=') + 1).replace(" ", "");
      String value = option.substring(option.indexOf('=') + 1).strip();
      if (key.equals("name=") && !value.isEmpty()) {
        name = value.substring(0, Math.min(NAME_MAX, value.length()));
      } else if (key.startsWith("cred")) {
        credentials = Path.of(value);
      } else if (key.isEmpty() || key.startsWith("monitor")) {
        Stream.of(value.split("\\s*\\+\\s*")).filter(HostAndPort::isAddress).forEach(monitors::add);
      }
    }
    return monitors.isEmpty()
        ? null
        : of(name, monitors)
            .withCredentials(credentials)
            .withSizes(Ring.RECORDS_MIN, SPOOL_BYTES_MIN);
  }

  public RecorderConfig withSizes(int ringRecords, int spoolBytes) {
    return new RecorderConfig(
        name,
        monitors,
        credentials,
        hashKey,
        spoolFolder,
        ringRecords,
        spoolBytes,
        clockSkewMicros,
        container,
        deploy);
  }

  /** With these monitors as well as its own. */
  public RecorderConfig withMembers(List<String> members) {
    List<String> all =
        Stream.concat(monitors.stream(), members.stream().filter(HostAndPort::isAddress))
            .distinct()
            .toList();
    return new RecorderConfig(
        name,
        all,
        credentials,
        hashKey,
        spoolFolder,
        ringRecords,
        spoolBytes,
        clockSkewMicros,
        container,
        deploy);
  }

  /** Also takes the folder's hash key, unless one is set. */
  public RecorderConfig withCredentials(@Nullable Path folder) {
    Path inFolder = folder == null ? null : folder.resolve(Credentials.HASH_KEY_FILE);
    Path key = hashKey == null ? inFolder : hashKey;
    return new RecorderConfig(
        name,
        monitors,
        folder,
        key,
        spoolFolder,
        ringRecords,
        spoolBytes,
        clockSkewMicros,
        container,
        deploy);
  }

  public RecorderConfig withFiles(@Nullable Path key, Path spool) {
    return new RecorderConfig(
        name,
        monitors,
        credentials,
        key,
        spool,
        ringRecords,
        spoolBytes,
        clockSkewMicros,
        container,
        deploy);
  }

  public RecorderConfig withDeploy(Deploy what) {
    return new RecorderConfig(
        name,
        monitors,
        credentials,
        hashKey,
        spoolFolder,
        ringRecords,
        spoolBytes,
        clockSkewMicros,
        container,
        what);
  }

  public RecorderConfig withClockSkew(long micros) {
    return new RecorderConfig(
        name,
        monitors,
        credentials,
        hashKey,
        spoolFolder,
        ringRecords,
        spoolBytes,
        micros,
        container,
        deploy);
  }

  /** The machine's monotonic clock, with the skew. */
  public LongSupplier localNanos() {
    long skew = clockSkewMicros * 1000;
    return () -> System.nanoTime() + skew;
  }

  private static String defaultName() {
    return hostName() + "-" + ProcessHandle.current().pid();
  }

  /** Asking the network could hold up the application's start, and only containers set HOSTNAME. */
  private static String hostName() {
    String exported = System.getenv("HOSTNAME");
    try {
      return exported != null ? exported : Files.readAllLines(KERNEL_HOST_NAME).get(0);
    } catch (IOException notLinux) {
      return "jvm";
    }
  }

  private static @Nullable Path path(@Nullable String text) {
    return text == null ? null : Path.of(text);
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
