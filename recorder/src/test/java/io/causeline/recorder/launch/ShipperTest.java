package io.causeline.recorder.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Await;
import io.causeline.recorder.Context;
import io.causeline.recorder.MockMonitor;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.recorder.shipper.recovery.RingFolders;
import io.causeline.recorder.shipper.spool.SegmentFile;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.Stamp;
import io.causeline.wire.protocol.AgentMessage;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** The separate process, beside an application that exits, is killed or cannot have one. */
@EnabledOnOs(OS.LINUX)
class ShipperTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final String CLASSES = System.getProperty("java.class.path");
  private static final int STEPS = 1000;

  private final MockMonitor.Cluster cluster = new MockMonitor.Cluster();
  private final MockMonitor monitor = new MockMonitor(cluster);
  private final String options = "monitors=" + cluster.members.get(0);
  private final ActorState actor = new ActorState("Dock", "D-1", null, () -> "");

  ShipperTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    monitor.close();
  }

  /** An application that records when it is told to, and then dies with no shutdown at all. */
  static final class Victim {
    public static void main(String[] args) throws IOException {
      Recorder recorder = connected(args[0], CLASSES);
      System.out.println("ready");
      System.in.readAllBytes();
      steps(recorder, new ActorState("Dock", "D-1", null, () -> ""));
      Runtime.getRuntime().halt(137);
    }

    private Victim() {}
  }

  @Test
  void shipsAKilledJvmsLastRecordsAndThenLeavesNothing() throws Exception {
    cluster.aheadMicros = 86_400_000_000L; // So that no time from the wall clock would pass.
    String java = ProcessHandle.current().info().command().orElseThrow();
    var command = new ProcessBuilder(java, "-cp", CLASSES, Victim.class.getName(), options);
    // A process that inherited this would not start, since it has its own collector.
    command.environment().put("JAVA_TOOL_OPTIONS", "-XX:+UseG1GC -XX:MaxDirectMemorySize=64k");
    Process victim = command.start();
    try (BufferedReader output = victim.inputReader()) {
      assertThat(output.readLine()).isEqualTo("ready");
      ProcessHandle shipper = victim.children().findFirst().orElseThrow();
      Path file = fileOf(shipper);
      assertThat(Files.getPosixFilePermissions(file))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      // Ctrl-C and systemd signal both processes.
      shipper.destroy();
      long aliveAt = cluster.now();
      victim.getOutputStream().close();

      AgentMessage.Goodbye goodbye = awaitGoodbye(1);
      assertThat(goodbye.clean()).isFalse();
      assertThat(goodbye.time()).isGreaterThan(aliveAt);
      assertThat(cluster.transcriptOf(1).entries()).hasSize(STEPS);
      assertThat(losses(1)).containsOnly(LossCause.KILLED.text());
      Await.until("it has ended", () -> shipper.info().command().isEmpty());
      assertThat(file).doesNotExist();
    } finally {
      victim.destroyForcibly();
    }
  }

  @Test
  void aSignalToTheProcessAloneEndsIt() throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process victim =
        new ProcessBuilder(java, "-cp", CLASSES, Victim.class.getName(), options).start();
    try (BufferedReader output = victim.inputReader()) {
      assertThat(output.readLine()).isEqualTo("ready");
      ProcessHandle shipper = victim.children().findFirst().orElseThrow();
      shipper.destroy();
      Await.until("it has ended", () -> !shipper.isAlive());
      assertThat(awaitGoodbye(1).clean()).as("its successor has ended its node").isFalse();
      victim.getOutputStream().close();
      awaitGoodbye(2);
    } finally {
      victim.destroyForcibly();
    }
  }

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(SegmentFile.defaultFolder(), "spool");
    }
  }

  @Test
  void aNeighbourShipsTheRingOfAJvmThatWasKilledWithItsProcess(
      @TempDir(factory = InMemory.class) Path spool) throws Exception {
    String options = this.options + ",spool=" + spool;
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process victim =
        new ProcessBuilder(java, "-cp", CLASSES, Victim.class.getName(), options).start();
    try (BufferedReader output = victim.inputReader()) {
      assertThat(output.readLine()).isEqualTo("ready");
      ProcessHandle shipper = victim.children().findFirst().orElseThrow();
      Path file = fileOf(shipper);
      try (Recorder unused = connected(options, CLASSES)) {
        Await.until("a batch", () -> !cluster.transcriptOf(1).headers().isEmpty());
        new ProcessBuilder("sh", "-c", "kill -STOP " + shipper.pid()).start().waitFor();
        victim.getOutputStream().close();
        victim.waitFor();
        assertThat(cluster.transcriptOf(1).entries()).isEmpty();
        shipper.destroyForcibly();

        assertThat(awaitGoodbye(1).clean()).isFalse();
        assertThat(cluster.transcriptOf(1).entries()).hasSize(STEPS);
        assertThat(losses(1)).containsOnly(LossCause.KILLED.text());
        Await.until("its file is gone", () -> !Files.exists(file));
      } finally {
        shipper.destroyForcibly();
      }
    } finally {
      victim.destroyForcibly();
    }
  }

  @Test
  void aKilledProcessIsReplacedByOneThatEndsItsNode() {
    cluster.aheadMicros = 86_400_000_000L; // So that no time from the wall clock would pass.
    Recorder recorder = connected(options, CLASSES);
    recorder.watchesPeers();
    recorder.unmonitoredPeer("old:2552", true);
    steps(recorder, actor);
    Await.until("the steps", () -> cluster.transcriptOf(1).entries().size() == STEPS);
    ProcessHandle first = shipper();
    Path file = fileOf(first);
    first.destroyForcibly();
    Await.until("it is missed", () -> recorder.nodeId() != 1);
    long missedAt = cluster.now();
    steps(recorder, actor);
    Await.until("it is back", () -> recorder.nodeId() == 2);
    steps(recorder, actor);
    recorder.close();

    assertThat(awaitGoodbye(1).clean()).isFalse();
    assertThat(awaitGoodbye(1).time()).isGreaterThan(missedAt);
    assertThat(awaitGoodbye(2).clean()).isTrue();
    List<Entry> later = cluster.transcriptOf(2).entries();
    assertThat(later.size()).isBetween(STEPS, 2 * STEPS);
    assertThat(later.get(0).previous()).isEqualTo(Stamp.UNKNOWN);
    assertThat(later.get(later.size() - 1).step()).isEqualTo(3 * STEPS);
    assertThat(losses(2)).anyMatch(reason -> reason.contains("old:2552"));
    assertThat(cluster.transcriptOf(2).notices())
        .filteredOn(Notice.Ties.class::isInstance)
        .as("the old node's loss touches the new one")
        .isNotEmpty()
        .allSatisfy(ties -> assertThat(((Notice.Ties) ties).peers()).containsExactly(1));
    assertThat(file).doesNotExist();
  }

  /** A neighbour may end the old node at any moment, so its gap need not reach the new one. */
  @Test
  void aNewProcessDeclaresAllSinceTheLastOnesConfirmedBatches() {
    cluster.aheadMicros = 86_400_000_000L; // So that no time from the wall clock would pass.
    Recorder recorder = connected(options, CLASSES);
    long joinedAt = cluster.now();
    Await.until("many batches", () -> cluster.batchesOf(1).size() > 30);
    monitor.fault = MockMonitor.Fault.ISOLATED;
    long unconfirmedAt = cluster.now();
    shipper().destroyForcibly();
    Await.until("it is missed", () -> recorder.nodeId() != 1);
    monitor.fault = MockMonitor.Fault.NONE;
    Await.until("it is back", () -> !cluster.batchesOf(2).isEmpty());
    recorder.close();

    BatchHeader first = cluster.transcriptOf(2).headers().get(0);
    Notice.Loss loss = (Notice.Loss) first.notices().get(0);
    assertThat(loss.from()).isBetween(joinedAt, unconfirmedAt + first.clockErrorMicros());
  }

  @Test
  void aNewProcessKnowsTheMonitorsThatTheLastOneHadLearntOf() throws IOException {
    Recorder recorder = connected(options, CLASSES);
    cluster.members.clear();
    try (MockMonitor successor = new MockMonitor(cluster)) {
      monitor.sendToAll(new AgentMessage.Members(cluster.members));
      Await.until("it has moved", () -> !successor.connectedNodes.isEmpty());
      monitor.close();
      shipper().destroyForcibly();
      Await.until("it is back", () -> recorder.nodeId() == 2);
      assertThat(awaitGoodbye(1).clean()).isFalse();
      ProcessHandle second = shipper();
      recorder.close();
      assertThat(awaitGoodbye(2).clean()).isTrue();
      Await.until("it has ended", () -> !second.isAlive());
    }
  }

  @Test
  void anExitHandsItsRecordsToAnotherMonitorBeforeItReturns() throws IOException {
    try (MockMonitor other = new MockMonitor(cluster)) {
      // The second member is the first node's own.
      Recorder recorder = connected("monitors=" + cluster.members.get(1), CLASSES);
      other.fault = MockMonitor.Fault.PAUSED;
      steps(recorder, actor);
      Thread.currentThread().interrupt();
      recorder.close();

      assertThat(cluster.transcriptOf(1).entries()).hasSize(STEPS);
      assertThat(cluster.goodbyes.values()).singleElement().matches(AgentMessage.Goodbye::clean);
    } finally {
      Thread.interrupted();
    }
  }

  @Test
  void neitherStartNorExitWaitsForMonitorsThatWereNeverThere() throws IOException {
    monitor.close();
    Recorder recorder = ShipperKeeper.prepare(options, CLASSES);
    recorder.connect();
    assertThat(recorder.awaitPlan(Duration.ofDays(1))).isFalse();
    ProcessHandle shipper = shipper();
    long began = System.nanoTime();
    recorder.close();

    assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(RecorderConfig.EXIT_WAIT);
    shipper.destroyForcibly();
    Await.until("it has ended", () -> !shipper.isAlive());
  }

  /** The kernel may kill its victim's whole container, and systemd then stops the service. */
  @Test
  void theProcessIsNoLikelierToBeKilledThanItsApplication() throws IOException {
    try (Recorder unused = connected(options, CLASSES)) {
      assertThat(Files.readString(Path.of("/proc/" + shipper().pid() + "/oom_score_adj")))
          .isEqualTo(Files.readString(Path.of("/proc/self/oom_score_adj")));
    }
  }

  @Test
  void anExitWithinAShortOutageIsToldAfterIt() throws IOException {
    ProcessHandle shipper = cutOffAndClosed();
    monitor.fault = MockMonitor.Fault.NONE;

    assertThat(awaitGoodbye(1).clean()).isTrue();
    Await.until("it has ended", () -> !shipper.isAlive());
    assertThat(cluster.transcriptOf(1).entries()).hasSize(2 * STEPS);
  }

  @Test
  void anExitLeavesItsRecordsToAProcessThatOutlivesIt() throws IOException {
    assumeTrue(OwnProcess.mayOutliveJvm());
    Recorder recorder = connected(options, CLASSES);
    ProcessHandle shipper = shipper();
    monitor.fault = MockMonitor.Fault.PAUSED;
    steps(recorder, actor);
    long began = System.nanoTime();
    recorder.close();

    assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(RecorderConfig.EXIT_WAIT);
    assertThat(fileOf(shipper)).exists();
    monitor.fault = MockMonitor.Fault.NONE;
    assertThat(awaitGoodbye(1).clean()).isTrue();
    assertThat(cluster.transcriptOf(1).entries()).hasSize(STEPS);
    Await.until("it has ended", () -> !shipper.isAlive());
  }

  @Test
  void aProcessThatOutstaysItsApplicationDoesNotJoinAnew() throws IOException {
    ProcessHandle shipper = cutOffAndClosed();
    cluster.goodbyes.put(1, new AgentMessage.Goodbye(0, false, 0));
    monitor.fault = MockMonitor.Fault.NONE;

    Await.until("it has ended", () -> !shipper.isAlive());
    assertThat(cluster.nodesByToken).hasSize(1);
  }

  /** Returns the process of an application that has exited while no monitor would take it. */
  private ProcessHandle cutOffAndClosed() throws IOException {
    Recorder recorder = connected(options, CLASSES);
    ProcessHandle shipper = shipper();
    steps(recorder, actor);
    Await.until("the steps", () -> cluster.transcriptOf(1).entries().size() == STEPS);
    monitor.fault = MockMonitor.Fault.STARTING;
    int hellos = monitor.hellos.get();
    monitor.hangUp();
    Await.until("it is turned away", () -> monitor.hellos.get() > hellos + 1);
    steps(recorder, actor);
    recorder.close();
    return shipper;
  }

  @Test
  void aRunWithinAShortOutageIsToldAfterTheApplicationsExit() {
    monitor.fault = MockMonitor.Fault.STARTING;
    Recorder recorder = ShipperKeeper.prepare(options, CLASSES);
    recorder.connect();
    Await.until("it is turned away", () -> monitor.hellos.get() > 1);
    long began = System.nanoTime();
    Duration wait = Duration.ofMillis(200);
    assertThat(recorder.awaitPlan(wait)).isFalse();
    assertThat(Duration.ofNanos(System.nanoTime() - began))
        .as("a start waits for a monitor that may serve in a moment")
        .isGreaterThanOrEqualTo(wait);
    long ranAt = cluster.now();
    steps(recorder, actor);
    recorder.close();
    monitor.fault = MockMonitor.Fault.NONE;

    awaitGoodbye(1);
    assertThat(cluster.transcriptOf(1).notices())
        .anyMatch(it -> it instanceof Notice.Loss loss && loss.from() < ranAt && loss.to() > ranAt);
  }

  @Test
  void aProcessThatCannotStartIsAGap(@TempDir Path noClasses) {
    Recorder recorder = connected(options, noClasses.toString());
    steps(recorder, actor);
    recorder.close();

    assertThat(awaitGoodbye(1).clean()).isTrue();
    assertThat(cluster.transcriptOf(1).entries()).isEmpty();
    assertThat(losses(1)).anyMatch(reason -> reason.contains("its process keeps ending"));
  }

  @Test
  void removesTheFilesOfPairsThatWereKilledTogether(@TempDir Path folder) throws IOException {
    Path abandoned = Files.write(folder.resolve("causeline-1.ring"), new byte[8]);
    Path beingMade = Files.createFile(folder.resolve("causeline-2.ring"));
    Path other = Files.write(folder.resolve("other.ring"), new byte[8]);
    RingFolders.beside(beingMade).removeBlank();
    assertThat(abandoned).doesNotExist();
    assertThat(List.of(beingMade, other)).allMatch(Files::exists);
  }

  private static Recorder connected(String options, String classPath) {
    Recorder recorder = ShipperKeeper.prepare(options, classPath);
    recorder.connect();
    if (!recorder.awaitPlan(PATIENCE)) {
      throw new AssertionError("no plan came");
    }
    return recorder;
  }

  private static void steps(Recorder recorder, ActorState actor) {
    Context context = new Context();
    for (int step = 0; step < STEPS; step++) {
      recorder.step(context, actor, "tick", 0, 0);
    }
  }

  private static ProcessHandle shipper() {
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains("UsePerfData"))
        .findFirst()
        .orElseThrow();
  }

  private static Path fileOf(ProcessHandle shipper) {
    try {
      String line = Files.readString(Path.of("/proc", "" + shipper.pid(), "cmdline"));
      return Path.of(line.substring(line.lastIndexOf(0, line.length() - 2) + 1, line.length() - 1));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private List<String> losses(int node) {
    return cluster.transcriptOf(node).notices().stream()
        .filter(Notice.Loss.class::isInstance)
        .map(notice -> ((Notice.Loss) notice).cause().text())
        .toList();
  }

  private AgentMessage.Goodbye awaitGoodbye(int node) {
    Await.until("the goodbye", () -> cluster.goodbyes.containsKey(node));
    return Objects.requireNonNull(cluster.goodbyes.get(node));
  }
}
