package io.causeline.monitor;

import static io.causeline.monitor.WithMonitors.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Ledger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws changes, a recovery or a restore that gives some of them up, further changes, and the lost
 * monitors' returns. {@code -Drecovery.seeds=10-40} runs other seeds.
 */
@Timeout(300)
class RandomRecoveryTest {
  private static final List<String> LOST = List.of("m0", "m1", "m2");

  /** The empty monitor takes its place, so it returns without a vote. */
  private static final int REPLACED = 0;

  @TempDir Path dir;

  static LongStream seeds() {
    String[] range = System.getProperty("recovery.seeds", "1-2").split("-", -1);
    return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsUndoneOrGivenUpInSilence(long seed) throws Exception {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    try (Ledgers cluster = new Ledgers(dir)) {
      var operators = new Operators(random, cluster.any());
      operators.act(cluster.any(), 2);
      boolean restores = seed % 2 == 0;
      if (restores) {
        goOnAfterABackup(cluster, operators);
      } else {
        cluster.awaitReady();
        cluster.stop(3, 4);
        cluster.awaitReady();
        operators.act(cluster.any(), 7);
      }
      loseAll(cluster, random.nextBoolean() ? operators : null);
      if (restores) {
        cluster.wipe(3);
        cluster.wipe(4);
        Ledgers.copy(dir.resolve("backup"), cluster.dir(4));
      }
      recover(cluster);
      operators.goOnAfterRecovery(cluster.any());
      operators.act(cluster.any(), random.nextInt(4));

      List<Integer> returning = new ArrayList<>(List.of(0, 1, 2));
      Collections.shuffle(returning, random);
      for (int at : returning) {
        cluster.start(at);
        if (at == REPLACED) {
          cluster.get(4).addMonitor(cluster.member(at)).get();
        }
        cluster.merge(at);
        operators.checkNothingIsUndone(cluster.get(4));
        // In a restore, the third had stopped earlier.
        if (!restores || at != 2) {
          operators.checkAllIsBackOrShown(cluster.get(4));
        }
      }
      operators.checkUncontestedEditsAreBack(cluster.get(4));
      operators.decideOnTheRest(cluster.get(REPLACED));

      cluster.stop(REPLACED);
      cluster.start(REPLACED);
      cluster.merge(REPLACED);
      assertThat(cluster.get(4).view().health().warning()).isNull();
      operators.checkNothingIsUndone(cluster.get(4));
    }
  }

  /** The lost disks reach to different points. */
  private void goOnAfterABackup(Ledgers cluster, Operators operators) throws Exception {
    cluster.awaitReady();
    cluster.stop(4);
    Ledgers.copy(cluster.dir(4), dir.resolve("backup"));
    cluster.awaitReady();
    operators.act(cluster.any(), 4);
    cluster.stop(2);
    cluster.awaitReady();
    operators.act(cluster.any(), 4);
  }

  /** The leader goes last, and may take an edit that it can no longer commit. */
  private static void loseAll(Ledgers cluster, @Nullable Operators unlucky) {
    cluster.awaitReady();
    int leader =
        Integer.parseInt(String.valueOf(cluster.any().view().health().leader()).substring(1));
    Ledger last = cluster.get(leader);
    Runnable edit = unlucky == null ? () -> {} : unlucky.prepareFailingEdit(last);
    cluster.stopAllBut(leader);
    edit.run();
    cluster.stop(leader);
  }

  private static void recover(Ledgers cluster) throws IOException {
    cluster.start(3, 4, 5);
    eventually()
        .until(
            () -> {
              cluster.get(4).recoverWithout(LOST, cluster.get(4).outage()).get();
              return true;
            });
    cluster.awaitReady();
  }
}
