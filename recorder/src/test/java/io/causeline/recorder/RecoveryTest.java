package io.causeline.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.MockMonitor.Fault;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.shipper.LiveNode;
import io.causeline.recorder.shipper.Sender;
import io.causeline.recorder.shipper.recovery.RingFolders;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final int STEPS = 1000;

  @TempDir Path folder;
  private final MockMonitor.Cluster cluster = new MockMonitor.Cluster();
  private final MockMonitor monitor = new MockMonitor(cluster);
  private final Sender sender = Sender.start();

  RecoveryTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    sender.close();
    monitor.close();
  }

  /** An application that records, and waits to be killed. */
  static final class Victim {
    public static void main(String[] args) throws IOException {
      Recorder recorder = Sender.start().open(RecorderConfig.parse(args[0]));
      recorder.awaitPlan(PATIENCE);
      steps(recorder);
      System.in.readAllBytes();
    }

    private Victim() {}
  }

  @Test
  void aNeighbourSendsOnWhatAKilledJvmLeftAndOnlyOnceItIsDead() throws Exception {
    cluster.aheadMicros = 86_400_000_000L; // So that no time from the wall clock would pass.
    monitor.fault = Fault.ISOLATED;
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classes = System.getProperty("java.class.path");
    Process victim =
        new ProcessBuilder(java, "-Xmx32m", "-cp", classes, Victim.class.getName(), options())
            .start();
    long aliveAt;
    try {
      Await.until("its steps are on disk", () -> sizeOfFirst() > 5 * STEPS);
      Recorder neighbour = started();
      long searched = neighbour.now() + 300_000;
      Await.until("the neighbour has looked", () -> neighbour.now() > searched);
      assertThat(cluster.goodbyes).isEmpty();
      assertThat(Files.getPosixFilePermissions(first()))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      aliveAt = cluster.now();
    } finally {
      victim.destroyForcibly().waitFor();
    }
    // As if it had been killed in the middle of a write.
    Files.write(first(), new byte[] {0, 0, 1, 0, 5}, StandardOpenOption.APPEND);
    monitor.goodbyesToDrop.set(2);
    heal();

    AgentMessage.Goodbye goodbye = awaitGoodbye();
    assertThat(goodbye.clean()).isFalse();
    assertThat(goodbye.time()).isGreaterThan(aliveAt);
    assertThat(cluster.transcriptOf(1).entries()).hasSize(STEPS);
    Await.until("its file is gone", () -> !Files.exists(first()));
  }

  @Test
  void anExitWhileMonitorsAreDownIsCompletedByTheNextRun() throws IOException {
    monitor.fault = Fault.ISOLATED;
    Recorder recorder = started();
    steps(recorder);
    recorder.close();
    Await.until("it has let go", monitor.connectedNodes::isEmpty);
    heal();
    started();

    assertThat(awaitGoodbye().clean()).isTrue();
    assertThat(cluster.transcriptOf(1).entries()).hasSize(STEPS);
  }

  @Test
  void aRunThatNeverJoinedIsDeclaredLostByTheNext() throws IOException {
    monitor.fault = Fault.STARTING;
    Recorder unheard = sender.open(RecorderConfig.parse(options()));
    steps(unheard);
    long ranAt = cluster.now();
    unheard.close();
    heal();
    started();

    Await.until("a stand-in has exited", () -> cluster.goodbyes.containsKey(2));
    BatchHeader first = cluster.transcriptOf(2).headers().get(0);
    Notice.Loss loss = (Notice.Loss) first.notices().get(0);
    assertThat(ranAt)
        .isBetween(loss.from() - first.clockErrorMicros(), loss.to() + first.clockErrorMicros());
    Await.until("only the live node's spool is left", () -> folder.toFile().list().length == 1);
    assertThat(cluster.nodesByToken).hasSize(2);
  }

  @Test
  void aNodeThatIsDisownedAsItClosesLeavesItsFile() throws IOException {
    Segment segment = Segment.onHeap(Ring.RECORDS_MIN);
    var config = RecorderConfig.parse(options());
    var application = new Application(new RecordWriter(), segment, config.localNanos());
    LiveNode node =
        sender.attach(config, segment, application, System.nanoTime(), RingFolders.NONE);
    Await.until("it has joined", () -> node.id() == 1);
    Path file = first();
    long restored = cluster.id + 1;
    monitor.fault = Fault.ISOLATED;
    node.beginClosing(System.nanoTime() + PATIENCE.toNanos());

    cluster.id = restored;
    monitor.sendToAll(new AgentMessage.Refused(AgentMessage.Reason.UNKNOWN_NODE, "restored"));
    monitor.fault = Fault.NONE;

    Await.until("it has ended", node::hasEnded);
    assertThat(file).exists();
  }

  @Test
  void aCleanExitLeavesNothing() throws IOException {
    steps(started());
    sender.close(PATIENCE);
    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files).isEmpty();
    }
  }

  @Test
  void aFolderThatCannotBeUsedCostsNoRecord() throws IOException {
    folder = Files.createFile(folder.resolve("a file"));
    steps(started());
    sender.close(PATIENCE);
    assertThat(cluster.transcriptOf(1).entries()).hasSize(STEPS);
  }

  private void heal() {
    monitor.fault = Fault.NONE;
    monitor.sendToAll(new AgentMessage.Resend(0));
  }

  private AgentMessage.Goodbye awaitGoodbye() {
    Await.until("the goodbye", () -> cluster.goodbyes.containsKey(1));
    return Objects.requireNonNull(cluster.goodbyes.get(1));
  }

  private String options() {
    return "monitors=" + cluster.members.get(0) + ",spool=" + folder;
  }

  private Recorder started() throws IOException {
    Recorder recorder = sender.open(RecorderConfig.parse(options()));
    assertThat(recorder.awaitPlan(PATIENCE)).isTrue();
    return recorder;
  }

  private Path first() {
    String[] names = folder.toFile().list((unused, name) -> name.matches("node-1-.*\\.spool"));
    return folder.resolve(names == null || names.length == 0 ? "none" : names[0]);
  }

  private long sizeOfFirst() {
    return first().toFile().length();
  }

  private static void steps(Recorder recorder) {
    Context context = new Context();
    ActorState actor = new ActorState("Dock", "D-1", null, () -> "");
    for (int step = 0; step < STEPS; step++) {
      recorder.step(context, actor, "tick", 0, 0);
    }
  }
}
