package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Samples;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Harm to the database's write-ahead log and to the Raft log, which both hide it. */
@Timeout(90)
@Execution(ExecutionMode.CONCURRENT)
class LogDamageTest {
  private static final int O_DSYNC = 1 << 12;

  @TempDir Path dir;

  enum Harm {
    OVERWRITTEN,
    ZEROED,
    CUT;

    byte[] to(byte[] bytes) {
      int third = used(bytes) / 3;
      Arrays.fill(bytes, third, third + 16, (byte) (this == ZEROED ? 0 : 0xa5));
      return this == CUT ? Arrays.copyOf(bytes, third) : bytes;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aClusterWaitsIfItsLogsHaveLostWhatWasAcknowledged(Harm harm) throws Exception {
    try (TestCluster cluster = stoppedWithReports(1)) {
      change(cluster.dir(0), "glob:**/store-*/*.log", harm::to);
      change(cluster.dir(0), "glob:**/log_*", harm::to);

      // The first start drops the rest of the write-ahead log, and the second must still know.
      for (int start = 0; start < 2; start++) {
        cluster.start(0);
        cluster.awaitProblem(0, "may have been lost with the empty or damaged disks of m0");
        cluster.stop(0);
      }
      cluster.start(0);
      cluster.recover(0, "may have been lost");
      cluster.awaitReady();
      assertThat(cluster.get(0).view().reports()).isLessThan(6);
    }
  }

  @Test
  void aMinorityOfDamagedLogsLosesNothing() throws Exception {
    try (TestCluster cluster = stoppedWithReports(3)) {
      change(cluster.dir(0), "glob:**/{store-*/*.log,log_*}", Harm.OVERWRITTEN::to);
      cluster.startAll().assertAllServe(6);
    }
  }

  /**
   * The write-ahead log is not synced, so any part of it can go. The Raft log loses only its end.
   */
  @ParameterizedTest
  @EnumSource
  void whatAPowerLossTearsStopsNoMonitor(Harm unsynced) throws Exception {
    try (TestCluster cluster = stoppedWithReports(1)) {
      change(cluster.dir(0), "glob:**/store-*/*.log", unsynced::to);
      change(
          cluster.dir(0),
          "glob:**/log_inprogress_*",
          bytes -> {
            // The length of an entry, and its first bytes.
            byte[] longer = Arrays.copyOf(bytes, bytes.length + 200);
            Arrays.fill(longer, bytes.length, bytes.length + 40, (byte) 100);
            return longer;
          });

      cluster.startAll().assertAllServe(6);
    }
  }

  /** Only a real device can lose power, so this asks the kernel what it has promised. */
  @Test
  void theMarkIsOnDiskOnceItIsWritten() throws Exception {
    Path path = dir.toRealPath().resolve("applied");
    try (DataFolder folder = new DataFolder(dir)) {
      folder.mark(new Position(1, 1, 1));
      Path open =
          DataFolder.list(Path.of("/proc/self/fd")).stream()
              .filter(link -> path.equals(targetOf(link)))
              .findAny()
              .orElseThrow();
      String flags = Files.readAllLines(Path.of("/proc/self/fdinfo/" + open.getFileName())).get(1);
      assertThat(Integer.parseInt(flags.replaceAll("[^0-9]", ""), 8) & O_DSYNC).isNotZero();
    }
  }

  @Test
  void aDiskThatLostItsMarkWithItsLogsIsDamagedToo() throws Exception {
    try (TestCluster cluster = stoppedWithReports(1)) {
      change(cluster.dir(0), "glob:**/{store-*/*.log,log_*,applied}", Harm.OVERWRITTEN::to);

      cluster.start(0);

      cluster.awaitProblem(0, "may have been lost");
    }
  }

  private static Path targetOf(Path link) {
    try {
      return Files.readSymbolicLink(link);
    } catch (IOException closedMeanwhile) {
      return link;
    }
  }

  private TestCluster stoppedWithReports(int size) throws Exception {
    TestCluster cluster = new TestCluster(dir, size);
    try (cluster) {
      cluster.entriesKept = 4096;
      cluster.startAll();
      for (int i = 0; i < 6; i++) {
        cluster.get(0).submit(Samples.reports(i, i + 1)).get();
      }
    }
    return cluster;
  }

  private static void change(Path monitor, String glob, UnaryOperator<byte[]> change)
      throws IOException {
    try (var files = Files.walk(monitor)) {
      List<Path> chosen =
          files.filter(monitor.getFileSystem().getPathMatcher(glob)::matches).toList();
      assertThat(chosen).isNotEmpty();
      for (Path file : chosen) {
        Files.write(file, change.apply(Files.readAllBytes(file)));
      }
    }
  }

  private static int used(byte[] bytes) {
    int end = bytes.length;
    while (bytes[end - 1] == 0) {
      end--;
    }
    return end;
  }
}
