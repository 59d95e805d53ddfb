package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Samples;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.disk.DataFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that is put on a majority of the disks. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class SetBackTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupOnEveryDiskIsARestore(boolean newDisks) throws Exception {
    try (TestCluster old = new TestCluster(dir.resolve("old"), 3).startAll();
        TestCluster cluster = newDisks ? new TestCluster(dir.resolve("new"), 3) : old) {
      old.get(0).submit(Samples.reports(0, 5)).get();
      old.stop(0);
      TestCluster.copy(old.dir(0), dir.resolve("backup"));
      old.startAll().get(0).submit(Samples.reports(5, 10)).get();
      old.assertAllServe(10);
      long lineage = old.get(0).view().lineageId();
      old.stop(0, 1, 2);
      for (int i = 0; i < 3; i++) {
        cluster.wipe(i);
        Files.createDirectories(dir.resolve("new"));
        TestCluster.copy(dir.resolve("backup"), cluster.dir(i));
      }

      // A second start must still know.
      cluster.start(0, 1, 2);
      cluster.awaitProblem(0, "may have been lost");
      cluster.stop(0, 1, 2);
      cluster.start(0, 1, 2);
      cluster.awaitProblem(0, "may have been lost");

      // So must one after the backup has been put there again.
      cluster.stop(0, 1, 2);
      for (int i = 0; i < 3; i++) {
        cluster.wipe(i);
        TestCluster.copy(dir.resolve("backup"), cluster.dir(i));
      }
      cluster.start(0, 1, 2);
      cluster.recover(0, "may have been lost", List.of());

      cluster.awaitReady();
      cluster.assertAllServe(5);
      assertThat(cluster.get(0).view().lineageId()).isNotEqualTo(lineage);
      cluster.stop(0, 1, 2);
      cluster.startAll().assertAllServe(5);
    }
  }

  @Test
  void soIsOneOnADiskThatHasRunEmptyMeanwhile() throws Exception {
    try (TestCluster old = new TestCluster(dir.resolve("old"), 3).startAll();
        TestCluster cluster = new TestCluster(dir.resolve("new"), 3)) {
      old.stop(0, 1, 2);
      cluster.start(0);
      cluster.stop(0);
      cluster.wipe(0);
      TestCluster.copy(old.dir(0), cluster.dir(0));

      try (DataFolder folder = new DataFolder(cluster.dir(0))) {
        folder.pairWith(dir.resolve("new/applied-by-m0"));
        assertThat(folder.damaged()).isTrue();
      }
    }
  }
}
