package io.causeline.engine.owner;

import io.causeline.engine.gap.LastMoment;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Hidden;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.owner.late.Debt;
import io.causeline.engine.plan.Plan;
import io.causeline.report.Judged;
import io.causeline.report.Lack;
import io.causeline.report.NodeState;
import io.causeline.report.coverage.Reviews;
import io.causeline.wire.LossCause;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * States what one partition's present pass has judged, whenever the ledger has gaps that it has not
 * held against that. The partition itself knows no gap.
 */
final class CoverageStatements {
  /** A statement that can change no gap only brings the counts of unchecked triggers up to date. */
  private static final long ROUTINE_EVERY_MICROS = 5_000_000;

  private final int partition;

  /** As in {@link Judged}. */
  private long pass;

  private long replacesFrom = Long.MAX_VALUE;

  /** The earliest start of any late pass since the last one that took over. */
  private long lateFrom = Long.MAX_VALUE;

  private boolean tookOverLate;
  private long statedAt;

  CoverageStatements(int partition) {
    this.partition = partition;
  }

  /** Says that another pass goes on, which has nothing of what was found after a time. */
  void takeOver(long from, Situation situation) {
    replaceFrom(from);
    pass = Math.max(situation.now(), Math.max(pass, situation.reviews().of(partition).pass()) + 1);
    statedAt = 0;
  }

  /** A late pass that is stopped may go on from a later snapshot of its own. */
  void willReplaceFrom(long time) {
    lateFrom = Math.min(lateFrom, time);
  }

  void takeOverLate(Situation situation) {
    takeOver(lateFrom, situation);
    lateFrom = Long.MAX_VALUE;
    tookOverLate = true;
  }

  void replaceFrom(long time) {
    replacesFrom = Math.min(replacesFrom, time);
  }

  /** For a checkpoint, whose next owner finishes what this one has begun. */
  long replacesFrom() {
    return Math.min(replacesFrom, lateFrom);
  }

  boolean isPressing(Situation situation) {
    return situation.reviews().presses(partition, pass);
  }

  /** Call it with each step of progress. Null if there is nothing to say. */
  @Nullable Judged next(Partition own, Plan plan, Situation situation) {
    Reviews reviews = situation.reviews();
    if (reviews.restOn(partition, pass)) {
      replacesFrom = situation.rosterTime();
    }
    long every = isPressing(situation) ? Timing.RETRY : ROUTINE_EVERY_MICROS;
    if (!(reviews.wants(partition, pass) || own.pass.scope.output.left.hasShrunk())
        || situation.now() - statedAt < every
        || own.covered < situation.checkedThrough().get(partition)
        // A late pass will soon know better. But nothing must rest on an earlier pass until then.
        || (own.debts.owesAny() && reviews.restOn(partition, pass))) {
      return null;
    }
    statedAt = situation.now();
    Coverage known = own.pass.scope.coverage;
    Map<String, Long> judgedAfter = new HashMap<>();
    for (InstalledRule rule : plan.edition().rules()) {
      // An edit that only removed clauses leaves no note of when it came.
      boolean isDated = rule.clauses().stream().anyMatch(it -> it.serial() == rule.serial());
      int version = isDated ? rule.since() : plan.edition().version();
      judgedAfter.put(rule.rule().name(), known.blindThrough(version));
    }
    return new Judged(
        pass,
        replacesFrom,
        // Beside a silent node, a new owner has only what the last one had.
        tookOverLate || own.debts.all().noneMatch(Debt::isOfNode),
        reviews.statements(),
        own.pass.judgedThrough(),
        own.pass.scope.output.left.of(judgedAfter, unreadThrough(own.pass)),
        Lack.bounded(known.lossesOfRecordsOrState().flatMap(it -> lacks(it, own.pass)).toList()));
  }

  /**
   * The end of the last time whose triggers the monitors may have had, and dropped unread. A
   * silence that lasts has none that they had.
   */
  private static long unreadThrough(Pass pass) {
    return pass.scope
        .coverage
        .lossesOfRecordsOrState()
        .filter(CoverageStatements::mayBeOfMonitors)
        .flatMap(it -> lacks(it, pass))
        .filter(it -> !it.hasOwnGap())
        .mapToLong(Lack::to)
        .max()
        .orElse(0);
  }

  private static boolean mayBeOfMonitors(Loss loss) {
    LossCause.Kind kind = loss.cause() == null ? null : loss.cause().kind();
    return loss.hides() == Hidden.SLICES
        || kind == LossCause.Kind.DID_NOT_ARRIVE
        || kind == LossCause.Kind.BATCH_UNREADABLE;
  }

  /** A silence that lasts has a gap of its own, and so has a killed node's last moment. */
  private static Stream<Lack> lacks(Loss loss, Pass pass) {
    NodeState node = loss.isOfKnownNode() ? pass.roster.get(loss.node()) : null;
    if (node == null) {
      return Stream.of(Lack.ofAnyNode(loss.from(), loss.to()));
    }
    boolean isLast = loss.to() >= node.since();
    boolean isSilence = isLast && node.status() == NodeState.Status.SILENT;
    boolean isEnd = isLast && node.status() == NodeState.Status.GONE;
    Lack whole = Lack.ofNode(node.id(), loss.from(), loss.to(), isSilence || isEnd);
    // An earlier loss may have run together with it.
    long start =
        isEnd
            ? LastMoment.from(node)
            : node.since() + 1 - pass.scope.coverage.clocks.skewSince(node.since());
    // A kill's own notice is never cut, however far it reaches back.
    boolean mayBeCut = isSilence || (isEnd && !LossCause.KILLED.equals(loss.cause()));
    return mayBeCut && loss.from() < start
        ? Stream.of(whole, Lack.ofNode(node.id(), loss.from(), start - 1, false))
        : Stream.of(whole);
  }
}
