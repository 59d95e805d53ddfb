package io.causeline.conformance;

import io.causeline.engine.Engine;
import io.causeline.engine.host.Checkpoint;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Twice, monitors die and start again from chains of checkpoints. In a hand-over one dies, and
 * nothing is lost. In a crash all die, with their last findings unstored, and some checkpoints are
 * lost too.
 */
final class Crashes {
  private static final int COUNT = 2;
  private static final long UNSTORED_MICROS_MAX = 700_000;

  private final Engine engine;
  private final int monitors;
  private final Ledger ledger;
  private final Dice dice;
  private final long runEnd;
  private final boolean lossy;

  /** By partition: a whole checkpoint and those after it. */
  private final List<List<byte[]>> chains = new ArrayList<>();

  private int left;
  private long unstoredFrom;
  private long diesAt;

  Crashes(Engine engine, int monitors, Ledger ledger, Set<Twist> twists, Dice dice, long runEnd) {
    this.engine = engine;
    this.monitors = monitors;
    this.ledger = ledger;
    this.dice = dice;
    this.runEnd = runEnd;
    lossy = twists.contains(Twist.CRASHES);
    left = lossy || twists.contains(Twist.HAND_OVER) ? COUNT : 0;
    planDeath(RandomRun.START_MICROS);
  }

  long diesAt() {
    return diesAt;
  }

  void strikeIfDue(long now) {
    if (now < diesAt) {
      return;
    }
    int chosen = dice.below(monitors);
    IntPredicate dies = monitor -> lossy || monitor == chosen;
    IntStream.range(0, monitors).filter(dies).forEach(engine::restart);
    boolean losesCheckpoints = lossy && dice.percent(40);
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      List<byte[]> chain = chains.get(partition);
      if (losesCheckpoints && dice.percent(30)) {
        chain.subList(dice.below(chain.size() + 1), chain.size()).clear();
      }
      if (dies.test(partition % monitors)
          && !engine.adopt(partition, List.copyOf(chain), ledger.checkedThrough[partition])) {
        ledger.faults.add("checkpoint refused: that of partition " + partition);
      }
    }
    left--;
    planDeath(now);
  }

  /** Whether the findings of a turn at this time reach the ledger. */
  boolean stores(long now) {
    return now < unstoredFrom;
  }

  /** Call it once a turn's findings are stored, since a checkpoint lacks what has been judged. */
  void maybeCheckpoint() {
    if (left == 0 || !(chains.isEmpty() || dice.percent(5))) {
      return;
    }
    boolean whole = chains.isEmpty() || dice.percent(20);
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      if (chains.size() == partition) {
        chains.add(new ArrayList<>());
      }
      List<byte[]> chain = chains.get(partition);
      Checkpoint checkpoint = engine.checkpoint(partition, whole || chain.isEmpty());
      if (checkpoint.whole()) {
        chain.clear();
      }
      chain.add(checkpoint.bytes());
    }
  }

  private void planDeath(long after) {
    diesAt = left == 0 ? Long.MAX_VALUE : dice.between(after, Math.max(after, runEnd) + 500_000);
    unstoredFrom = diesAt - (lossy ? dice.between(0, UNSTORED_MICROS_MAX) : 0);
  }
}
