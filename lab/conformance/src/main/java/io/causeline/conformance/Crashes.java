package io.causeline.conformance;

import io.causeline.engine.Engine;
import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Twice, the engine that acts dies, and its last findings with it. Its heir either stood by, on a
 * copy of its own or on a snapshot, or is new and replays the run from a checkpoint.
 */
final class Crashes {
  static final int COUNT = 2;
  private static final long UNSTORED_MICROS_MAX = 700_000;

  /** The first acts. */
  private final List<Engine> engines;

  private final Supplier<Engine> newEngine;
  private final Ledger ledger;
  private final Dice dice;
  private final long runEnd;
  private final List<Turn> turns = new ArrayList<>();
  private List<byte[]> checkpoint = List.of();
  private int turnsBeforeCheckpoint;
  private long unstoredFrom;
  private long diesAt;

  Crashes(List<Engine> engines, Supplier<Engine> newEngine, Ledger ledger, Dice dice, long runEnd) {
    this.engines = engines;
    this.newEngine = newEngine;
    this.ledger = ledger;
    this.dice = dice;
    this.runEnd = runEnd;
    planDeath(RandomRun.START_MICROS);
  }

  private void planDeath(long after) {
    diesAt =
        engines.size() > 1
            ? dice.between(after, Math.max(after, runEnd) + 500_000)
            : Long.MAX_VALUE;
    unstoredFrom = diesAt - dice.between(0, UNSTORED_MICROS_MAX);
  }

  long diesAt() {
    return diesAt;
  }

  void take(Turn turn, List<NodeState> roster) {
    if (turn.now() >= diesAt) {
      engines.remove(0);
      inherit(roster, turn.now());
      planDeath(turn.now());
    }
    turns.add(turn);
    Findings findings = turn.take(engines.get(0), roster, ledger);
    boolean stored = turn.now() < unstoredFrom;
    if (stored) {
      ledger.store(findings, turn.now());
    }
    if (stored && engines.size() > 1 && dice.percent(5)) {
      checkpoint = snapshots(engines.get(0));
      turnsBeforeCheckpoint = turns.size();
    }
    for (Engine standby : engines.subList(1, engines.size())) {
      ledger.standBy(standby);
      ledger.store(turn.take(standby, roster, ledger), turn.now());
      if (dice.percent(stored ? 2 : 20)) {
        adopt(standby, snapshots(dice.pick(engines)));
      }
    }
  }

  private void inherit(List<NodeState> roster, long now) {
    if (!checkpoint.isEmpty() && dice.percent(40)) {
      engines.set(0, restarted(roster, now));
    } else {
      ledger.standBy(engines.get(0));
      IntStream.range(0, Keys.PARTITIONS).forEach(engines.get(0)::act);
    }
  }

  /** Its replay may begin too late for the checkpoint, and it may have lost that too. */
  private Engine restarted(List<NodeState> roster, long now) {
    long from =
        dice.percent(50)
            ? 0
            : dice.between(
                Agents.JOINED_AT, Math.max(Agents.JOINED_AT, ledger.allCheckedThrough()));
    List<Turn> replay = turnsFrom(from);
    int adoptsAt = (int) dice.between(turnsBeforeCheckpoint, turns.size());
    Engine heir = newEngine.get();
    heir.roster(roster, 0);
    heir.startsAfter(from);
    replay.subList(0, adoptsAt).forEach(turn -> turn.take(heir, roster, ledger));
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      heir.adopt(
          partition,
          dice.percent(80) ? checkpoint.get(partition) : null,
          ledger.checkedThrough[partition]);
      heir.act(partition);
    }
    for (Turn turn : replay.subList(adoptsAt, replay.size())) {
      ledger.store(turn.take(heir, roster, ledger), now);
    }
    return heir;
  }

  /** Each node's batches begin with the epoch that holds the time. */
  private List<Turn> turnsFrom(long time) {
    Map<Integer, Long> firstBatch = new HashMap<>();
    turns.stream()
        .flatMap(turn -> turn.batches().stream().map(BatchHeader::read))
        .filter(header -> header.startsEpoch() && header.latestEarlier() <= time)
        .forEach(header -> firstBatch.put(header.node(), header.number()));
    Predicate<byte[]> wanted =
        batch -> {
          BatchHeader header = BatchHeader.read(batch);
          return header.number() >= firstBatch.getOrDefault(header.node(), 0L);
        };
    return turns.stream()
        .map(turn -> new Turn(turn.now(), turn.batches().stream().filter(wanted).toList()))
        .toList();
  }

  private static List<byte[]> snapshots(Engine engine) {
    return IntStream.range(0, Keys.PARTITIONS).mapToObj(engine::export).toList();
  }

  private void adopt(Engine engine, List<byte[]> snapshots) {
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      engine.adopt(partition, snapshots.get(partition), ledger.checkedThrough[partition]);
    }
  }
}
