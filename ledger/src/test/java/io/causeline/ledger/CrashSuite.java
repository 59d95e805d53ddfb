package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills and pauses five ledger processes under load, and spoils up to two disks at a time. Run only
 * when named, with {@code -Dseed} and {@code -Drounds}.
 */
class CrashSuite {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private final Random random = new Random(Long.getLong("seed", 1));

  @Test
  void noAcknowledgedReportIsLostOrDenied() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(dir, 2, 64)) {
      cluster.start();
      List<String> seen = List.of();
      for (int round = 0; round < Integer.getInteger("rounds", 20); round++) {
        List<Integer> order = new ArrayList<>(List.of(0, 1, 2, 3, 4));
        Collections.shuffle(order, random);
        int leader = cluster.awaitReady();
        if (random.nextBoolean()) {
          Collections.swap(order, 0, order.indexOf(leader));
        }
        Thread.sleep(500 + random.nextInt(1000));
        String fault = random.nextInt(4) == 0 ? pause(cluster, order) : crash(cluster, order);
        long start = System.nanoTime();
        cluster.awaitReady();
        double seconds = (System.nanoTime() - start) / 1e9;
        seen = check(cluster, seen);
        System.out.printf(
            "round %d: %s; ready after %.1f s with %d reports%n",
            round, fault, seconds, seen.size());
      }
    }
  }

  /** A monitor that wakes must not deny what the others acknowledged while it slept. */
  private String pause(ProcessCluster cluster, List<Integer> order) throws Exception {
    List<Integer> paused = order.subList(0, 1 + random.nextInt(3));
    for (int i : paused) {
      cluster.signal("STOP", i);
    }
    Thread.sleep(1_000 + random.nextInt(9_000));
    String question = "has " + cluster.latest;
    for (int i : paused) {
      cluster.tell(i, question);
      cluster.signal("CONT", i);
    }
    for (int i : paused) {
      assertThat(cluster.answer(i, question)).isIn("true", "unavailable");
    }
    return "paused " + paused;
  }

  private String crash(ProcessCluster cluster, List<Integer> order) throws Exception {
    int[] victims = order.stream().limit(1 + random.nextInt(5)).mapToInt(i -> i).toArray();
    StringBuilder fault = new StringBuilder("killed " + Arrays.toString(victims));
    // The last victims die first, so that the first ones hold entries that they lack.
    for (int n = victims.length - 1; n >= 3; n--) {
      cluster.kill(victims[n]);
      Thread.sleep(random.nextInt(500));
    }
    cluster.kill(victims);
    for (int n = 0; n < Math.min(2, victims.length); n++) {
      fault.append(", ").append(spoil(cluster.dir(victims[n])));
    }
    cluster.start();
    while (random.nextInt(5) < 2) {
      Thread.sleep(800 + random.nextInt(2_200));
      int[] again = order.stream().filter(i -> random.nextInt(3) == 0).mapToInt(i -> i).toArray();
      cluster.kill(again);
      cluster.start();
      fault.append(", then killed ").append(Arrays.toString(again));
    }
    String question = "has " + cluster.latest;
    assertThat(cluster.ask(victims[0], question)).isIn("true", "unavailable");
    return fault.toString();
  }

  private String spoil(Path monitor) throws Exception {
    Path backup = dir.resolve("old-" + monitor.getFileName());
    int choice = random.nextInt(5);
    if (!Files.exists(backup) || choice == 0) {
      FileUtils.deleteFully(backup);
      TestCluster.copy(monitor, backup);
    }
    if (choice == 0) {
      return "intact";
    }
    if (choice == 1) {
      TestCluster.damage(monitor, file -> random.nextInt(3) == 0);
      return "damaged";
    }
    FileUtils.deleteFully(monitor);
    if (choice == 2) {
      return "empty";
    }
    TestCluster.copy(backup, monitor);
    return "old";
  }

  /** Every monitor has all that was acknowledged, with the sequence and time that any showed. */
  private static List<String> check(ProcessCluster cluster, List<String> before) throws Exception {
    List<String> seen = before;
    for (int i = 0; i < ProcessCluster.SIZE; i++) {
      List<Integer> acknowledged = List.copyOf(cluster.acknowledged);
      String answer = cluster.ask(i, "all");
      for (; answer.equals("unavailable"); answer = cluster.ask(i, "all")) {
        cluster.awaitReady();
      }
      List<String> all = List.of(answer.split(","));
      Set<Integer> numbers =
          all.stream().map(one -> Integer.valueOf(one.split(":")[0])).collect(Collectors.toSet());
      assertThat(acknowledged.stream().filter(n -> !numbers.contains(n))).as("lost").isEmpty();
      assertThat(all.subList(0, seen.size()).equals(seen)).as("the past is unchanged").isTrue();
      seen = all;
    }
    return seen;
  }
}
