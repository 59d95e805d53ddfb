package io.causeline.ledger.raft;

import io.causeline.ledger.Samples;
import io.causeline.ledger.TestCluster;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(150)
class RejoinTest {
  @Test
  void aMonitorRejoinsALeaderWhoseLogBeginsJustAfterItsStore(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5)) {
      // A snapshot is then taken every 16 entries, and none of the log is dropped.
      cluster.entriesKept = 256;
      cluster.startAll().get(0).submit(Samples.reports(0, 5)).get();
      int first = (cluster.leader() + 1) % 5;
      int second = (first + 1) % 5;
      cluster.await(
          "both have applied the same entries",
          () ->
              cluster.get(first).view().rosterTime() == cluster.get(second).view().rosterTime()
                  && cluster.get(first).view().reports() == 5);
      cluster.stop(first, second);
      cluster.start(first);
      cluster.awaitReady();
      for (int entry = 0; entry < 40; entry++) {
        cluster.get(first).switchFleet(true).get();
      }
      cluster.await(
          "the first leads",
          () -> {
            String leader = cluster.get(first).view().health().leader();
            if (leader != null && !leader.equals("m" + first)) {
              cluster.get(Integer.parseInt(leader.substring(1))).resign();
              LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            }
            return ("m" + first).equals(leader);
          });

      cluster.start(second);

      cluster.awaitReady();
      cluster.assertAllServe(5);
    }
  }
}
