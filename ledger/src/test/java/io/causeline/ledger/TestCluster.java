package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.service.RaftLedger;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.NetUtils;
import org.jspecify.annotations.Nullable;

/** Ledgers in this process, on real sockets and disks. Monitor {@code i} is named "mi". */
public final class TestCluster implements AutoCloseable {
  /** Counted up, since tests run side by side and a stopped monitor's port looks free. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(21_000, 31_000));

  /** Small, so that tests reach log compaction. */
  public int entriesKept = 32;

  private final Path root;
  private final int size;
  private final Map<Integer, Member> members = new ConcurrentHashMap<>();
  private final Map<Integer, Ledger> running = new ConcurrentHashMap<>();

  private final Map<Integer, Gate> gates = new ConcurrentHashMap<>();

  /** By monitor; any other has plenty. */
  public final Map<Integer, Long> freeBytes = new ConcurrentHashMap<>();

  /** By monitor: a look at its disk waits for this. */
  public final Map<Integer, Runnable> atEachLookAtDisk = new ConcurrentHashMap<>();

  /** The list that monitors are started with. */
  public List<Integer> founders;

  /** Whether monitors that start are told that they may found a cluster. */
  public boolean founds = true;

  public @Nullable Path credentials;
  public LongSupplier clock = TestCluster::now;

  public TestCluster(Path root, int size) {
    this.root = root;
    this.size = size;
    founders = IntStream.range(0, size).boxed().toList();
  }

  public static long now() {
    return Times.micros(Instant.now());
  }

  public static Member member(int i, int port) {
    return new Member("m" + i, "127.0.0.1:" + port, "", "", "");
  }

  /** Below the range that outgoing connections use, so that it stays free across restarts. */
  public static int freePort() {
    int port = NEXT_PORT.getAndIncrement();
    try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return probe.getLocalPort();
    } catch (IOException taken) {
      return freePort();
    }
  }

  public Member member(int i) {
    return members.computeIfAbsent(i, key -> member(i, freePort()));
  }

  /** A monitor listens behind its gate if this was called before its start. */
  public Gate gate(int i) throws IOException {
    if (!gates.containsKey(i)) {
      gates.put(i, new Gate(NetUtils.createSocketAddr(member(i).ledgerAddress()).getPort()));
    }
    return gates.get(i);
  }

  public Path dir(int i) {
    return root.resolve("m" + i);
  }

  public Ledger get(int i) {
    return Objects.requireNonNull(running.get(i));
  }

  public TestCluster startAll() throws Exception {
    start(IntStream.range(0, size).filter(i -> !running.containsKey(i)).toArray());
    awaitReady();
    return this;
  }

  public void start(int... monitors) throws IOException {
    List<Member> listed = founders.stream().map(this::member).toList();
    for (int i : monitors) {
      LedgerConfig config =
          new LedgerConfig(
              dir(i),
              member(i),
              listed,
              credentials,
              clock,
              () -> 0,
              gates.containsKey(i) ? Gate.BEHIND : null);
      running.put(
          i, RaftLedger.open(config, new LedgerSizes(entriesKept, dir -> lookAtDisk(i), 1)));
      if (founds) {
        get(i).allowFounding();
      }
    }
  }

  private long lookAtDisk(int i) {
    atEachLookAtDisk.getOrDefault(i, () -> {}).run();
    return freeBytes.getOrDefault(i, Long.MAX_VALUE);
  }

  public void stop(int... monitors) {
    List<Thread> closing =
        Arrays.stream(monitors)
            .mapToObj(i -> new Thread(Objects.requireNonNull(running.remove(i))::close))
            .toList();
    closing.forEach(Thread::start);
    await("monitors stop", () -> closing.stream().noneMatch(Thread::isAlive));
  }

  public void wipe(int i) throws IOException {
    FileUtils.deleteFully(dir(i));
  }

  public void backUp(int i) throws IOException {
    copy(dir(i), root.resolve("backup" + i));
  }

  public void restore(int i) throws IOException {
    wipe(i);
    copy(root.resolve("backup" + i), dir(i));
  }

  public int leader() {
    return Integer.parseInt(
        running.values().stream()
            .map(ledger -> ledger.view().health().leader())
            .filter(Objects::nonNull)
            .findAny()
            .orElseThrow()
            .substring(1));
  }

  public void awaitReady() {
    await(
        "all are ready", () -> running.values().stream().allMatch(l -> l.view().health().ready()));
  }

  public void awaitReady(int... monitors) {
    await(
        "some are ready",
        () -> Arrays.stream(monitors).allMatch(i -> get(i).view().health().ready()));
  }

  public void awaitProblem(int i, String words) {
    await(words, () -> String.valueOf(get(i).view().health().problem()).contains(words));
  }

  public void recover(int i, String problem) throws Exception {
    recover(i, problem, List.of());
  }

  /** Gives the operator's word once the monitor has this problem. */
  public void recover(int i, String problem, List<String> lost) throws Exception {
    awaitProblem(i, problem);
    recover(i, lost);
  }

  public void recover(int i, List<String> lost) throws Exception {
    get(i).recoverWithout(lost, get(i).outage()).get();
  }

  public void await(String what, BooleanSupplier condition) {
    await(what, 60, condition);
  }

  public void await(String what, int seconds, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError(
            "timed out until "
                + what
                + ": "
                + running.entrySet().stream()
                    .map(e -> e.getKey() + "=" + e.getValue().view().health())
                    .toList());
      }
      LockSupport.parkNanos(10_000_000);
    }
  }

  /** Every running monitor serves exactly these reports, alike to the last field. */
  public void assertAllServe(int count) {
    var first = allReports(running.values().iterator().next());
    assertThat(first.stream().map(change -> change.value().id()))
        .containsExactlyElementsOf(IntStream.range(0, count).mapToObj(Samples::id).toList());
    running.values().forEach(ledger -> assertThat(allReports(ledger)).isEqualTo(first));
  }

  static List<StoredFindings.Change<Report>> allReports(Ledger ledger) {
    List<StoredFindings.Change<Report>> all = new ArrayList<>();
    var page = ledger.archive().reportsAfter(0, 1000);
    while (all.addAll(page)) {
      page = ledger.archive().reportsAfter(all.get(all.size() - 1).sequence(), 1000);
    }
    return all;
  }

  @Override
  public void close() {
    stop(running.keySet().stream().mapToInt(i -> i).toArray());
    for (Gate gate : gates.values()) {
      try {
        gate.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Overwrites the middle of the chosen files. */
  public static void damage(Path monitor, Predicate<Path> chosen) throws IOException {
    try (var files = Files.walk(monitor)) {
      for (Path file : files.filter(Files::isRegularFile).filter(chosen).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        for (int i = bytes.length / 3; i < bytes.length / 2; i++) {
          bytes[i] = 0x55;
        }
        Files.write(file, bytes);
      }
    }
  }

  public static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file).toString()));
      }
    }
  }
}
