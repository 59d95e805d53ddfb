package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.state.Row;
import io.causeline.rules.Relation;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says why an event may have gone unseen. Every verdict that rests on an absence asks here, and
 * each question goes to every {@link Blindspot}. It throws while a proof waits.
 */
final class Absence {
  private static final Hider[] HIDERS =
      Arrays.stream(Blindspot.values()).map(it -> it.hider).toArray(Hider[]::new);

  /** Where an event would lie. */
  private enum Side {
    BEFORE,
    AFTER,
    AFTER_SO_FAR,
    BETWEEN,
    ANYWHERE
  }

  private final Key key;
  private final Row row;
  private final Proofs proofs;

  Absence(Key key, Orders orders, ClauseAllowances limits) {
    this.key = key;
    row = key.row;
    proofs = new Proofs(key, orders, limits);
  }

  /**
   * For the clause's own event, in a window that has closed.
   *
   * @param proves false if the trigger is in doubt anyway, so that only the reason is at stake
   */
  @Nullable Doubt ofTarget(Trial trial, long from, long to, boolean proves) {
    Relation relation = trial.check.relation;
    Side side = relation.backward() ? Side.BEFORE : relation.forward() ? Side.AFTER : Side.ANYWHERE;
    Sought sought = beside(trial, trial.check.target, relation, from, to, proves);
    return proves ? unseen(side, sought) : ask(Blindspot.MISSING_RECORDS.hider, side, sought);
  }

  /** The same while it is open. A short window can wait until it closes, for a closer look. */
  @Nullable Doubt ofTargetSoFar(Trial trial, long from, long to, long closesAt, boolean proves) {
    Relation relation = trial.check.relation;
    Sought sought = beside(trial, trial.check.target, relation, from, to, proves);
    Side side =
        relation.backward() ? Side.BEFORE : relation.forward() ? Side.AFTER_SO_FAR : Side.ANYWHERE;
    boolean canWait =
        side == Side.BEFORE
            || (side == Side.AFTER_SO_FAR && closesAt - trial.clock <= Timing.NODE_SILENT);
    return proves && !canWait
        ? unseen(side, sought)
        : ask(Blindspot.MISSING_RECORDS.hider, side, sought);
  }

  /** For an event before a {@code then}. */
  @Nullable Doubt ofBeginning(Trial trial, Slot slot, long from) {
    return unseen(Side.BEFORE, beside(trial, slot, Relation.PRECEDED_BY, from, trial.clock, true));
  }

  /** For an end of history that would have closed the window by a time. It needs no order. */
  @Nullable Doubt ofEnd(Trial trial, long to) {
    Check check = trial.check;
    Slot until = check.closesWithHistory ? check.historyUntil : null;
    return until == null
        ? null
        : unseen(
            Side.ANYWHERE,
            beside(trial, until, Relation.CONCURRENT_WITH, trial.clock - trial.skew, to, false));
  }

  /** For an event of an {@code unless} between the trigger and a cell, within these times. */
  @Nullable Doubt ofInterruption(Trial trial, Slot unless, int cell, long from, long to) {
    return unseen(Side.BETWEEN, between(trial, unless, cell, from, to));
  }

  /** For steps that would have closed a window that is still open, unknown to its count. */
  @Nullable Doubt ofStepsSoFar(Trial trial) {
    if (trial.check.clause.reachMicros() <= Timing.NODE_SILENT) {
      return null;
    }
    long from = key.futureBegins(trial.check, trial.cell);
    return unseen(
        Side.AFTER_SO_FAR,
        beside(trial, null, Relation.FOLLOWED_BY, from, key.moment.frontier(), true));
  }

  /** For steps that another incarnation of an event's actor took since the trigger. */
  @Nullable Doubt ofStepsBefore(Trial trial, int cell) {
    if (!row.is(cell, Cell.ON_STRAND) && !key.type(cell).role.outlivesIncarnations()) {
      return null;
    }
    long from = key.futureBegins(trial.check, trial.cell);
    return unseen(Side.BETWEEN, between(trial, null, cell, from, row.clock(cell)));
  }

  /**
   * Whether a violation is one only because its key's history rules out a time in which its event
   * could be hidden. The time before the clause was installed does not count.
   */
  boolean isDiscounted(Trial trial) {
    Check check = trial.check;
    long began = key.earliest(check, check.target, trial.skew);
    if (check.clause.negated() || !check.relation.backward() || began <= trial.from) {
      return false;
    }
    Sought sought = beside(trial, check.target, check.relation, trial.from, began, false);
    return Arrays.stream(HIDERS)
        .map(hider -> hider.before(key, sought, proofs))
        .anyMatch(doubt -> doubt != null && doubt != Doubt.BEFORE_RULE);
  }

  private static Sought beside(
      Trial trial, @Nullable Slot slot, Relation relation, long from, long to, boolean proves) {
    int earlier = relation.forward() ? trial.cell : Row.NO_CELL;
    int later = relation.backward() ? trial.cell : Row.NO_CELL;
    return new Sought(trial, slot, earlier, later, relation, from, to, proves);
  }

  private static Sought between(Trial trial, @Nullable Slot slot, int cell, long from, long to) {
    boolean backward = trial.check.relation.backward();
    int earlier = backward ? cell : trial.cell;
    int later = backward ? trial.cell : cell;
    return new Sought(trial, slot, earlier, later, Relation.PRECEDED_BY, from, to, true);
  }

  private @Nullable Doubt unseen(Side side, Sought sought) {
    for (Hider hider : HIDERS) {
      Doubt doubt = ask(hider, side, sought);
      if (doubt != null) {
        // A trigger must stay while an event that could decide it awaits its confirmation.
        boolean looksBack = side == Side.BEFORE || side == Side.BETWEEN;
        Hider pending = Blindspot.UNCONFIRMED_WRITE.hider;
        return looksBack && !hider.equals(pending)
            ? Doubt.first(doubt, ask(pending, side, sought))
            : doubt;
      }
    }
    return null;
  }

  private @Nullable Doubt ask(Hider hider, Side side, Sought sought) {
    return switch (side) {
      case BEFORE -> hider.before(key, sought, proofs);
      case AFTER -> hider.after(key, sought, proofs);
      case AFTER_SO_FAR -> hider.afterSoFar(key, sought, proofs);
      case ANYWHERE -> hider.anywhere(key, sought);
      case BETWEEN -> hider.between(key, sought, proofs, () -> mayLeave(sought));
    };
  }

  /** A JVM can learn of an event by one way, and pass the order on by another. */
  private boolean mayLeave(Sought sought) {
    return Stream.of(
            Blindspot.JOURNAL_WRITER, Blindspot.DECLARED_CROSSING, Blindspot.LOST_BEYOND_CROSSING)
        .anyMatch(way -> way.hider.after(key, sought, proofs) != null);
  }
}
