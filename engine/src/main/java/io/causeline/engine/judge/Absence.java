package io.causeline.engine.judge;

import io.causeline.engine.gap.Budget;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Order;
import io.causeline.engine.order.Recoveries;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.state.Row;
import io.causeline.rules.Relation;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Shows that a loss in a trigger's window cannot have held the event that its clause looks for. */
final class Absence {
  private static final int CAUSES_MAX = 1_000;

  private record Admitted(long code) {}

  private final Key key;
  private final Row row;
  private final Orders orders;
  private final Trials trials;
  private final Limits limits;

  Absence(Key key, Orders orders, Trials trials, Limits limits) {
    this.key = key;
    this.orders = orders;
    this.trials = trials;
    this.limits = limits;
    row = key.row;
  }

  /** What is left of a doubt about the events from {@code from} on. */
  @Nullable Doubt despite(Doubt unseen, Trial trial, long from) {
    return trial.check.relation == Relation.CAUSED_BY
            && shown(trial, Trial.NoteKind.ALL_CAUSES_KNOWN, () -> knowsAllCauses(trial, from))
        ? null
        : unseen;
  }

  /**
   * Why an event of a closed window may have been on a JVM that shares only a journal with the
   * monitored ones, or null. An order would have to pass through that journal, which no cause does.
   */
  @Nullable Doubt unmonitored(Trial trial, long from, long to) {
    Relation relation = trial.check.relation;
    boolean may =
        relation == Relation.CONCURRENT_WITH
            ? key.coverage.hasUnmonitoredWriteSince(from)
            : !relation.causal()
                && key.coverage.mayShareJournalSince(key.node(trial.cell), from)
                && !shown(
                    trial,
                    Trial.NoteKind.ALL_WRITERS_KNOWN,
                    () ->
                        relation.backward()
                            ? Recoveries.areAllExplained(
                                key.graph(), trial.record, from, trial.clock)
                            : Recoveries.leadsToNoWrite(key.graph(), trial.record, from, to));
    return may ? key.coverage.doubtOfJournal(from) : null;
  }

  /** The same for an open window that forbids an event, if its gap cannot wait until it closes. */
  @Nullable Doubt unmonitoredSoFar(Check check, int trigger, long from, long closesAt) {
    long clock = row.clock(trigger);
    boolean may =
        check.relation == Relation.CONCURRENT_WITH
            ? key.coverage.hasUnmonitoredWriteSince(from)
            : check.relation == Relation.FOLLOWED_BY
                && closesAt - clock > Timing.NODE_SILENT
                && key.coverage.mayShareJournalFrom(key.node(trigger), clock);
    return may ? key.coverage.doubtOfJournal(from) : null;
  }

  /** Each proof takes questions, so they are rationed, and none is tried in overload. */
  private boolean shown(Trial trial, Trial.NoteKind kind, BooleanSupplier proof) {
    long code = trial.code(kind, trial.valuesCode());
    return orders.noted(
            trial,
            code,
            () ->
                key.graph().resume(new Admitted(code), () -> admits(trial.check))
                        && proof.getAsBoolean()
                    ? Order.YES
                    : Order.NO)
        == Answer.YES;
  }

  private boolean admits(Check check) {
    long now = key.moment.frontier();
    Budget budget = limits.of(check).absences();
    if (budget.isSpent(now) || key.coverage.wasSkipped(now - Timing.PROMISE, now)) {
      return false;
    }
    budget.spend(1, now);
    return true;
  }

  /**
   * Whether every cause since a time was recorded as it should be, and each match is in the row.
   */
  private boolean knowsAllCauses(Trial trial, long from) {
    Graph graph = key.graph();
    Vertex trigger = graph.find(trial.record, Walk.CAUSES, trial.clock);
    List<Vertex> causes =
        trigger == null ? null : Causes.allSince(graph, trigger, from, CAUSES_MAX);
    if (causes == null) {
      return false;
    }
    LongSet known = new LongOpenHashSet();
    causes.forEach(cause -> known.add(cause.id));
    for (Vertex cause : causes) {
      // A step that began before the window may have sent within it.
      boolean isFirst = Stamp.isRecord(cause.cause) && !known.contains(cause.cause);
      if (mayBeMisrecorded(trial, cause.node(), cause.clock)
          || (isFirst && mayBeMisrecorded(trial, Stamp.node(cause.cause), from))
          || (cause.id != trial.record && mayMatch(trial, cause) && !isInRow(trial, cause))) {
        return false;
      }
    }
    return true;
  }

  private boolean mayBeMisrecorded(Trial trial, int node, long from) {
    return key.coverage.wasBlind(trial.check, from)
        || key.coverage.hasLost(node, from, trial.clock);
  }

  private boolean mayMatch(Trial trial, Vertex record) {
    return key.matches(trial.check, record, trials.withValues(trial).bindings) != Answer.NO;
  }

  private boolean isInRow(Trial trial, Vertex record) {
    for (int use = 0; use < row.useCount; use++) {
      if (row.slot(use) == trial.check.target.id && row.id(row.cellOf(use)) == record.id) {
        return true;
      }
    }
    return false;
  }
}
