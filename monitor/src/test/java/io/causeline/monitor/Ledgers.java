package io.causeline.monitor;

import static io.causeline.monitor.WithMonitors.eventually;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.Member;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.raft.Unmerged;
import io.causeline.ledger.service.RaftLedger;
import io.causeline.report.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** The ledgers of five founders and any further monitors, on real sockets and disks. */
final class Ledgers implements AutoCloseable {
  private final Path root;
  private final Map<Integer, Member> members = new HashMap<>();
  private final Map<Integer, Ledger> running = new TreeMap<>();

  Ledgers(Path root) throws IOException {
    this.root = root;
    start(0, 1, 2, 3, 4);
    running.values().forEach(Ledger::allowFounding);
    awaitReady();
  }

  Member member(int at) {
    return members.computeIfAbsent(
        at,
        it ->
            new Member(
                "m" + at, WithMonitors.unusedAddress().member().ledgerAddress(), "", "", ""));
  }

  Path dir(int at) {
    return root.resolve("m" + at).resolve("ledger");
  }

  Ledger get(int at) {
    return Objects.requireNonNull(running.get(at));
  }

  Ledger any() {
    return running.values().iterator().next();
  }

  Set<Integer> up() {
    return Set.copyOf(running.keySet());
  }

  void start(int... monitors) throws IOException {
    List<Member> founders = IntStream.range(0, 5).mapToObj(this::member).toList();
    for (int at : monitors) {
      running.put(
          at,
          RaftLedger.open(
              new LedgerConfig(
                  dir(at),
                  member(at),
                  founders,
                  null,
                  () -> Times.micros(Instant.now()),
                  () -> 0,
                  null)));
    }
  }

  void stop(int... monitors) {
    List<Thread> closing =
        IntStream.of(monitors)
            .mapToObj(at -> new Thread(Objects.requireNonNull(running.remove(at))::close))
            .toList();
    closing.forEach(Thread::start);
    eventually().until(() -> closing.stream().noneMatch(Thread::isAlive));
  }

  void stopAllBut(int kept) {
    stop(up().stream().mapToInt(at -> at).filter(at -> at != kept).toArray());
  }

  /** Each then also knows that all before is committed. */
  void awaitReady() {
    eventually()
        .until(
            () ->
                running.values().stream()
                    .allMatch(it -> it.view().health().ready() && it.latestChange() > 0));
  }

  /** Does what a monitor does at each change of its view, until nothing is left to hand in. */
  void merge(int at) {
    awaitReady();
    eventually()
        .until(
            () -> {
              get(at).mergeGivenUp(SetEditor.compiler(/* restartOthers= */ false));
              return hasCompared(at) && Unmerged.in(dir(at)).isEmpty();
            });
    awaitReady();
  }

  /** A voter has done so before it is ready, and any other does it soon after. */
  private boolean hasCompared(int at) throws IOException {
    return get(at).view().health().voters().contains(member(at).name())
        || DataFolder.list(dir(at)).stream()
            .anyMatch(it -> it.getFileName().toString().startsWith("compared-"));
  }

  void wipe(int at) throws IOException {
    FileUtils.deleteFully(root.resolve("m" + at));
  }

  static void copy(Path from, Path to) throws IOException {
    Files.createDirectories(to.resolve("..").normalize());
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  @Override
  public void close() {
    stopAllBut(-1);
  }
}
