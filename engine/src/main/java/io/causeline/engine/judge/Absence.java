package io.causeline.engine.judge;

import io.causeline.engine.gap.Budget;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.LostNodes;
import io.causeline.engine.order.Order;
import io.causeline.engine.order.Persisted;
import io.causeline.engine.order.Recoveries;
import io.causeline.engine.order.UnmonitoredEnds;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.Way;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.state.Row;
import io.causeline.rules.Relation;
import io.causeline.rules.Unmonitored;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shows that a loss in a trigger's window cannot have held the event that its clause looks for. */
final class Absence {
  private static final int CAUSES_MAX = 1_000;

  private record Admitted(long code) {}

  private final Key key;
  private final Row row;
  private final Orders orders;
  private final Trials trials;
  private final ClauseAllowances limits;

  Absence(Key key, Orders orders, Trials trials, ClauseAllowances limits) {
    this.key = key;
    this.orders = orders;
    this.trials = trials;
    this.limits = limits;
    row = key.row;
  }

  /** What is left of a doubt about the events from {@code from} on. */
  @Nullable Doubt despite(Doubt unseen, Trial trial, long from) {
    return trial.check.relation == Relation.CAUSED_BY
            && trial.check.target.unknownNames.isEmpty()
            && !key.coverage.wentUnrecorded(trial.check.target, from, trial.clock)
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
    if (may) {
      return key.coverage.doubtOfJournal(from);
    }
    return !trial.check.rule.unmonitored().isEmpty()
            && (relation == Relation.CONCURRENT_WITH
                || mayMeetUnmonitored(trial, trial.valuesCode(), trial.cell, relation, from, to))
        ? Doubt.UNMONITORED_END
        : null;
  }

  /** Whether a crossing that the rule declares unmonitored may lie on that side of an event. */
  private boolean mayMeetUnmonitored(
      Trial trial, long subject, int cell, Relation relation, long from, long to) {
    Unmonitored declared = trial.check.rule.unmonitored();
    if (relation.forward() && declared.journal() && key.type(cell).event() == EventKind.PERSIST) {
      return true;
    }
    return key.coverage.mayHaveCrossed(
            relation.backward(), declared.journal(), from - trial.skew, to + trial.skew)
        && !shown(
            trial,
            trial.code(Trial.NoteKind.NO_UNMONITORED_END, subject),
            () ->
                relation.backward()
                    ? UnmonitoredEnds.noneBefore(
                        key.graph(), declared, row.id(cell), relation, from, to)
                    : UnmonitoredEnds.noneAfter(
                        key.graph(), declared, row.id(cell), relation, from, to));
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
    if (may) {
      return key.coverage.doubtOfJournal(from);
    } else if (!check.rule.unmonitored().isEmpty()
        && (check.relation == Relation.CONCURRENT_WITH
            || (check.relation.forward() && closesAt - clock > Timing.NODE_SILENT))) {
      return Doubt.UNMONITORED_END;
    }
    boolean mayBeRead =
        check.relation.forward()
            && closesAt - clock > Timing.NODE_SILENT
            && key.coverage.anyNodeLostEvents(check.target, from, key.moment.frontier())
            && mayHaveLedToWrite(check, trigger, check.relation);
    return mayBeRead ? Doubt.LOSS : null;
  }

  /**
   * Whether an open trigger may have led to a write that a lost node has read. If it has not, each
   * further write during the loss has it looked at again. It throws while it waits.
   */
  boolean mayHaveLedToWrite(Check check, int trigger, Relation relation) {
    long clock = row.clock(trigger);
    long frontier = key.moment.frontier();
    long skew = key.skewSince(clock);
    long code =
        Trial.code(check, row.id(trigger), Trial.NoteKind.NO_WRITE_THROUGH, relation.ordinal());
    long shownThrough = Math.max(clock, row.notes.get(code));
    if (key.type(trigger).event() == EventKind.PERSIST) {
      return true;
    } else if (!key.coverage.anyNodeLacksRecords(shownThrough, frontier)) {
      return false;
    }
    key.coverage.awaitWritesAfter(frontier);
    if (!key.coverage.crossings().wasAnyWritten(shownThrough - skew, frontier + skew)) {
      return false;
    }
    boolean none =
        orders.asks
            && key.graph().resume(new Admitted(code), () -> admits(check))
            && LostNodes.readNothingAfter(key.graph(), row.id(trigger), relation, clock, frontier);
    if (none) {
      row.notes.put(row.id(trigger), code, frontier);
    }
    return !none;
  }

  /**
   * Why an event of a closed window may lie unseen on the far side of a crossing, or null. It may
   * be on a lost node that is not tied to the trigger's, or be a {@code persists} that is late.
   */
  @Nullable Doubt beyondCrossing(Trial trial, long from, long to) {
    Check check = trial.check;
    Doubt lost =
        key.coverage.anyNodeLostEvents(check.target, from, to)
            ? wayToLostNode(trial, from, to)
            : null;
    if (lost != null) {
      return lost;
    } else if (check.relation.backward()) {
      return key.unconfirmed(check, check.target, from, trial.cell);
    }
    // The events that followed so early a read were not kept.
    if (key.readEarlyBy(check, trial.clock) > Timing.WRITE_AWAITED) {
      return Doubt.CROSSING;
    }
    return check.namesPersists && check.target.namesPersists()
        ? Persisted.givenUpAfter(key.graph(), trial.record, Math.min(from, trial.clock), to)
        : null;
  }

  private @Nullable Doubt wayToLostNode(Trial trial, long from, long to) {
    Relation relation = trial.check.relation;
    long subject = trial.valuesCode();
    return relation.backward()
        ? wayFromLostNode(trial, subject, trial.cell, relation, from, to)
        : mayLeadToLostNode(trial, subject, trial.cell, relation, from, to) ? Doubt.LOSS : null;
  }

  /** Why an event of a lost node may lie between two of the key's, by crossings; or null. */
  @Nullable Doubt betweenCrossings(Trial trial, int earlier, int later, long from, long to) {
    long pair = Keys.combine(Keys.code(row.id(earlier)), row.id(later));
    if (!trial.check.rule.unmonitored().isEmpty()
        && mayMeetUnmonitored(trial, pair, later, Relation.PRECEDED_BY, from, to)
        && mayMeetUnmonitored(trial, pair + 1, earlier, Relation.FOLLOWED_BY, from, to)) {
      return Doubt.UNMONITORED_END;
    } else if (!key.coverage.anyNodeLostEvents(
        Objects.requireNonNull(trial.check.unless), from, to)) {
      return null;
    }
    Doubt back = wayFromLostNode(trial, pair, later, Relation.PRECEDED_BY, from, to);
    return back != null
            && mayLeadToLostNode(trial, pair + 1, earlier, Relation.FOLLOWED_BY, from, to)
        ? back
        : null;
  }

  private @Nullable Doubt wayFromLostNode(
      Trial trial, long subject, int cell, Relation relation, long from, long to) {
    if (!key.coverage.crossings().wasAnyRead(from, to + trial.skew)) {
      return null;
    }
    Answer none =
        prove(
            trial,
            trial.code(Trial.NoteKind.NO_WAY_TO_LOST_NODE, subject),
            () -> LostNodes.wroteNothingBefore(key.graph(), row.id(cell), relation, from, to));
    return none == Answer.YES
        ? null
        : none == Answer.NO || !orders.asks ? Doubt.LOSS : Doubt.UNDECIDED;
  }

  private boolean mayLeadToLostNode(
      Trial trial, long subject, int cell, Relation relation, long from, long to) {
    return key.type(cell).event() == EventKind.PERSIST
        || (key.coverage.crossings().wasAnyWritten(from - trial.skew, to + trial.skew)
            && !shown(
                trial,
                trial.code(Trial.NoteKind.NO_WAY_TO_LOST_NODE, subject),
                () -> LostNodes.readNothingAfter(key.graph(), row.id(cell), relation, from, to)));
  }

  private boolean shown(Trial trial, Trial.NoteKind kind, BooleanSupplier proof) {
    return shown(trial, trial.code(kind, trial.valuesCode()), proof);
  }

  private boolean shown(Trial trial, long code, BooleanSupplier proof) {
    return prove(trial, code, () -> proof.getAsBoolean() ? Order.YES : Order.NO) == Answer.YES;
  }

  /** Each proof takes questions, so they are rationed, and none is tried in overload. */
  private Answer prove(Trial trial, long code, Supplier<Order> proof) {
    return orders.noted(
        trial,
        code,
        () ->
            key.graph().resume(new Admitted(code), () -> admits(trial.check))
                ? proof.get()
                : Order.NO);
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
          || (cause.id != trial.record && mayMatchOutsideRow(trial, cause))) {
        return false;
      }
    }
    return true;
  }

  private boolean mayBeMisrecorded(Trial trial, int node, long from) {
    return key.coverage.wasBlind(trial.check, from)
        || key.coverage.hasLost(node, from, trial.clock);
  }

  /** A record's cell lacks the elements whose key is unreadable, so it cannot answer for those. */
  private boolean mayMatchOutsideRow(Trial trial, Vertex record) {
    @Nullable Object[] bindings = trials.withValues(trial).bindings;
    boolean matches = false;
    for (Way way : key.plan.ways(record.type, record::values, trial.check.target)) {
      key.spend(1);
      Answer answer =
          way.bind(
              bindings == Trial.NO_VALUES
                  ? Route.unbound(trial.check.target.variables)
                  : bindings.clone());
      if (answer == Answer.UNKNOWN) {
        return true;
      }
      matches |= answer == Answer.YES;
    }
    return matches && !isInRow(trial, record);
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
