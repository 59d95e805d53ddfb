package io.causeline.ledger;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints what five ledger processes cost and how fast they recover. Run only when named. */
class ReplicationBench {
  @TempDir Path dir;

  @Test
  void measure() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(dir, 3, LedgerSizes.DEFAULT.entriesKept())) {
      System.out.printf("first start: %.1f s%n", restart(cluster));
      steady(cluster, "first 30 s", 30);
      steady(cluster, "next 30 s", 30);
      for (int trial = 0; trial < 5; trial++) {
        int leader = cluster.awaitReady();
        cluster.acks.clear();
        Thread.sleep(500);
        cluster.kill(leader, (leader + 1) % ProcessCluster.SIZE);
        Thread.sleep(4_000);
        long longest =
            cluster.acks.stream().mapToLong(ack -> ack.waitedMicros()).max().orElseThrow();
        if (trial == 0) {
          steady(cluster, "two down", 10);
        }
        System.out.printf(
            "leader and another killed: longest wait %.2f s; both back in %.1f s%n",
            longest / 1e6, restart(cluster));
      }
      cluster.kill(0, 1, 2, 3, 4);
      System.out.printf("all killed: back in %.1f s%n", restart(cluster));
    }
  }

  private static double restart(ProcessCluster cluster) throws Exception {
    long start = System.nanoTime();
    cluster.start();
    cluster.awaitReady();
    return (System.nanoTime() - start) / 1e9;
  }

  private static void steady(ProcessCluster cluster, String label, int seconds) throws Exception {
    cluster.acks.clear();
    Duration before = cluster.cpu();
    Thread.sleep(seconds * 1000L);
    long[] waits = cluster.acks.stream().mapToLong(ack -> ack.waitedMicros()).sorted().toArray();
    System.out.printf(
        "%s: %.2f cores; acknowledged in %d ms (median), %d ms (p99)%n",
        label,
        cluster.cpu().minus(before).toMillis() / 1000.0 / seconds,
        waits[waits.length / 2] / 1000,
        waits[waits.length * 99 / 100] / 1000);
  }
}
