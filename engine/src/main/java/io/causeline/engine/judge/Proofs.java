package io.causeline.engine.judge;

import io.causeline.engine.gap.Budget;
import io.causeline.engine.host.Timing;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Order;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.plan.Way;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.state.Row;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows by walks that a {@link Blindspot} hides nothing from one trigger, and notes the answers.
 * Each takes questions, so they are rationed, and none is tried in overload.
 */
final class Proofs {
  private static final int CAUSES_MAX = 1_000;

  private record Admitted(long code) {}

  private final Key key;
  private final Row row;
  private final Orders orders;
  private final ClauseAllowances limits;

  Proofs(Key key, Orders orders, ClauseAllowances limits) {
    this.key = key;
    this.orders = orders;
    this.limits = limits;
    row = key.row;
  }

  boolean shows(Sought sought, Trial.NoteKind kind, boolean backward, BooleanSupplier proof) {
    return answer(sought, kind, backward, () -> proof.getAsBoolean() ? Order.YES : Order.NO)
        == Answer.YES;
  }

  /** A proof that is not tried has failed. It is unknown only while it waits for an outcome. */
  Answer answer(Sought sought, Trial.NoteKind kind, boolean backward, Supplier<Order> proof) {
    Slot slot = sought.slot();
    long ends = Keys.combine(Keys.code(idOf(sought.earlier())), idOf(sought.later()));
    long subject = Keys.combine(ends, slot == null ? 0 : slot.code) + (backward ? 0 : 1);
    return answer(sought, sought.trial().code(kind, subject), proof);
  }

  private Answer answer(Sought sought, long code, Supplier<Order> proof) {
    return sought.proves() && orders.asks
        ? orders.noted(sought.trial(), code, () -> mayTry(sought, code) ? proof.get() : Order.NO)
        : Answer.NO;
  }

  private long idOf(int cell) {
    return cell == Row.NO_CELL ? Stamp.NONE : row.id(cell);
  }

  /** The events before a {@code then} are within the allowance of their trigger's searches. */
  boolean mayTry(Sought sought, long code) {
    Slot slot = sought.slot();
    return sought.proves()
        && orders.asks
        && ((slot != null && slot.part == Slot.Part.EARLIER)
            || key.graph().resume(new Admitted(code), () -> admits(sought.check())));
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

  /** Whether the trigger's own causes decide its {@code caused by}, whatever else is missing. */
  boolean knowsCauses(Sought sought) {
    Trial trial = sought.trial();
    long from = sought.from();
    return trial.check.target.unknownNames.isEmpty()
        && !key.coverage.wentUnrecorded(trial.check.target, from, trial.clock)
        && answer(
                sought,
                trial.code(Trial.NoteKind.ALL_CAUSES_KNOWN, trial.valuesCode()),
                () -> knowsAllCauses(trial, from) ? Order.YES : Order.NO)
            == Answer.YES;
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
    @Nullable Object[] bindings = key.withValues(trial).bindings;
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
