package io.causeline.cli.cluster;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.api.Status;
import io.causeline.cli.terminal.Text;
import io.causeline.monitor.Monitor;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.report.Json;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster of monitors on this machine, kept in one folder. */
public final class LocalCluster {
  public static final int FORMAT = 1;
  private static final String LAYOUT_FILE = "cluster.json";
  private static final int PORT_TRIES = 3;
  private static final Duration ASKS_WHY_AFTER = Duration.ofSeconds(30);

  /** What {@code up} was asked for. It is kept, so that a later {@code up} needs no options. */
  public record Layout(
      int format, int monitors, int port, long heapMib, boolean tls, List<URI> webhooks) {
    Layout from(int firstPort) {
      return new Layout(format, monitors, firstPort, heapMib, tls, webhooks);
    }
  }

  private final Path dir;
  private Layout layout;

  private LocalCluster(Path dir, Layout layout) throws IOException {
    this.dir = dir.toRealPath();
    this.layout = layout;
  }

  public static boolean existsIn(Path dir) {
    return Files.exists(dir.resolve(LAYOUT_FILE));
  }

  public static LocalCluster open(Path dir) throws IOException {
    OwnFolder.require(dir);
    if (!existsIn(dir)) {
      throw Refusal.badInput(dir + " holds no cluster; start one with: causeline up --dir " + dir);
    }
    Layout layout = Json.MAPPER.readValue(dir.resolve(LAYOUT_FILE).toFile(), Layout.class);
    if (layout.format() != FORMAT) {
      throw Refusal.badInput(
          dir + " has format " + layout.format() + ", which this release cannot read");
    }
    return new LocalCluster(dir, layout);
  }

  /** Makes a cluster's folder, or stores a new layout in one. */
  public static LocalCluster save(Path dir, Layout layout) throws IOException {
    if (layout.tls()) {
      Authority.issueMissing(dir.resolve("credentials"), List.of());
    } else {
      Secrets.ensureHashKey(dir.resolve(Credentials.HASH_KEY_FILE));
    }
    Secrets.write(dir.resolve(LAYOUT_FILE), Json.MAPPER.writeValueAsBytes(layout));
    return new LocalCluster(dir, layout);
  }

  /** Keeps other {@code up} commands waiting until the result is closed. */
  public static FileChannel lock(Path dir) throws IOException {
    OwnFolder.claim(dir);
    Path moved = LocalMonitor.movedAwayFrom(dir.toRealPath()).orElse(null);
    if (moved != null) {
      throw Refusal.badInput(
          "monitors that were started in "
              + dir
              + " still run, and would write there; stop them first: causeline down --dir "
              + moved);
    }
    FileChannel file =
        FileChannel.open(dir.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    file.lock();
    return file;
  }

  public Path dir() {
    return dir;
  }

  public Layout layout() {
    return layout;
  }

  public List<MonitorAddress> monitors() {
    return processes().stream().map(LocalMonitor::address).toList();
  }

  @Nullable Path credentials(Access role) {
    return layout.tls() ? dir.resolve("credentials").resolve(role.unit()) : null;
  }

  public ApiClient client() throws IOException {
    return Clients.of(monitors(), credentials(Access.ADMIN));
  }

  /** The processor time that the monitors have used, as the system counts it. All must be up. */
  public Duration cpuTime() {
    return processes().stream()
        .map(
            monitor ->
                monitor
                    .process()
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow(() -> Refusal.unavailable(monitor.address() + " is down")))
        .reduce(Duration.ZERO, Duration::plus);
  }

  public boolean hasData() {
    return processes().stream().anyMatch(monitor -> Files.exists(monitor.dir()));
  }

  public void allowFounding() throws IOException {
    Monitor.allowFounding(processes().get(0).dir());
  }

  public boolean isRunning() {
    return processes().stream().anyMatch(monitor -> monitor.process().isPresent());
  }

  /** Starts the monitors that are down or outdated, and returns their number once all are ready. */
  public int start(List<String> jvmOptions) throws IOException, InterruptedException {
    Processes.stop(processes().stream().flatMap(it -> it.outdatedProcess().stream()).toList());
    List<LocalMonitor> down = processes().stream().filter(it -> it.process().isEmpty()).toList();
    down.forEach(LocalMonitor::requireFreePorts);
    LocalMonitor stopped = firstToStop(down, monitor -> jvmOptions, monitor -> true);
    if (stopped != null) {
      throw Refusal.unavailable(stopped.lastWords());
    }
    return down.size();
  }

  /**
   * The same for a new cluster whose ports the user left open. A port that was free when it was
   * chosen may be taken before its monitor listens, and the cluster then starts again on others.
   */
  public int startOnAnyPorts(List<String> jvmOptions) throws IOException, InterruptedException {
    return startOnAnyPorts(monitor -> jvmOptions);
  }

  int startOnAnyPorts(Function<LocalMonitor, List<String>> jvmOptions)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      // Another cluster that has taken the ports would answer too.
      LocalMonitor stopped = firstToStop(processes(), jvmOptions, LocalMonitor::hasListened);
      if (stopped == null) {
        return layout.monitors();
      } else if (tries == PORT_TRIES) {
        throw Refusal.unavailable(stopped.lastWords());
      }
      stop();
      for (LocalMonitor monitor : processes()) {
        deleteTree(monitor.dir());
      }
      layout = layout.from(Ports.findFree(layout.monitors() * MonitorAddress.PORTS));
      save(dir, layout);
    }
  }

  /** Starts these monitors. Returns one that has stopped, or null once the cluster is ready. */
  private @Nullable LocalMonitor firstToStop(
      List<LocalMonitor> down,
      Function<LocalMonitor, List<String>> jvmOptions,
      Predicate<LocalMonitor> mayBeAsked)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("--cluster", joined(monitors(), ",")));
    if (layout.tls()) {
      arguments.add("--credentials=" + credentials(Access.MONITOR));
    }
    if (!hasData()) {
      allowFounding();
    }
    List<Process> started = new ArrayList<>();
    for (LocalMonitor monitor : down) {
      List<String> options = new ArrayList<>(jvmOptions.apply(monitor));
      options.add("-Xmx" + layout.heapMib() + "m");
      started.add(monitor.start(options, arguments, joined(layout.webhooks(), " ")));
    }
    ApiClient client = client();
    long askedAt = System.nanoTime();
    var patience = new StartPatience(askedAt);
    while (!down.stream().allMatch(mayBeAsked) || !membersAreReady(client)) {
      for (int index = 0; index < down.size(); index++) {
        if (!started.get(index).isAlive()) {
          return down.get(index);
        }
      }
      if (System.nanoTime() - askedAt > ASKS_WHY_AFTER.toNanos()) {
        askedAt = System.nanoTime();
        requireHope(client, patience);
      }
      Thread.sleep(100);
    }
    return null;
  }

  private void requireHope(ApiClient client, StartPatience patience) {
    List<String> running =
        processes().stream()
            .filter(it -> it.process().isPresent())
            .map(it -> Clients.apiAddress(it.address()))
            .toList();
    Map<String, String> reasons = client.whyNotReady(running, ASKS_WHY_AFTER);
    String why =
        "not every monitor is ready; see: causeline status --dir "
            + dir
            + reasons.entrySet().stream()
                .map(it -> "\n  " + it.getKey() + ": " + it.getValue())
                .collect(Collectors.joining());
    if (patience.isOver(reasons.values(), System.nanoTime())) {
      throw Refusal.unavailable(why);
    }
    System.err.println(Text.safeLines("Still waiting, since " + why));
  }

  /** A monitor that was removed is started, so that it can be added again, but is never ready. */
  private boolean membersAreReady(ApiClient client) {
    Set<String> ready = client.readyMonitors();
    return !ready.isEmpty()
        && members(client).stream().map(Clients::apiAddress).allMatch(ready::contains);
  }

  /** Those of the folder's monitors that belong to the cluster. */
  public List<MonitorAddress> members(ApiClient client) {
    List<String> names = client.status().monitors().stream().map(Status.Monitor::name).toList();
    return monitors().stream().filter(monitor -> names.contains(monitor.toString())).toList();
  }

  public void stop() throws IOException, InterruptedException {
    Processes.stop(processes().stream().flatMap(monitor -> monitor.process().stream()).toList());
    for (LocalMonitor monitor : processes()) {
      Files.deleteIfExists(monitor.pidFile());
    }
  }

  /** Stops the cluster and removes its folder, reports included. */
  void delete() throws IOException, InterruptedException {
    stop();
    deleteTree(dir);
  }

  private static void deleteTree(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  /** The agent's jar is copied here, so that the flag outlives a rebuild or an upgrade. */
  public AgentFlag agentFlag() throws IOException {
    Path jar = dir.resolve(Home.agentJar().getFileName());
    if (!Files.exists(jar) || Files.mismatch(jar, Home.agentJar()) >= 0) {
      Path copy = Files.createTempFile(dir, "agent", ".tmp");
      Files.copy(Home.agentJar(), copy, StandardCopyOption.REPLACE_EXISTING);
      Files.move(copy, jar, StandardCopyOption.ATOMIC_MOVE);
    }
    return new AgentFlag(jar, monitors())
        .with("credentials", credentials(Access.AGENT))
        .with("hash-key", hashKey())
        .with("spool", dir.resolve("spool"));
  }

  /** Null with TLS, where the agents' credentials hold it. */
  @Nullable Path hashKey() {
    return layout.tls() ? null : dir.resolve(Credentials.HASH_KEY_FILE);
  }

  LocalMonitor monitor(int index) {
    return processes().get(index);
  }

  private List<LocalMonitor> processes() {
    return IntStream.range(0, layout.monitors())
        .mapToObj(
            index ->
                new LocalMonitor(
                    dir.resolve("monitor-" + index), MonitorAddress.local(layout.port(), index)))
        .toList();
  }

  private static String joined(List<?> items, String separator) {
    return items.stream().map(Object::toString).collect(Collectors.joining(separator));
  }
}
