package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.LostNodes;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Slot;
import io.causeline.rules.Relation;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** {@link Blindspot#LOST_BEYOND_CROSSING}. Any lost node may have written or read any crossing. */
final class LostBeyondCrossing implements Hider {
  @Override
  public @Nullable Doubt before(Key key, Sought sought, Proofs proofs) {
    long event = key.row.id(sought.later());
    long to = Math.max(sought.to(), key.row.clock(sought.later()));
    if (!isAnyLost(key, sought)
        || !key.coverage.crossings().wasAnyRead(sought.from(), to + sought.trial().skew)
        || (sought.relation() == Relation.CAUSED_BY && proofs.knowsCauses(sought))) {
      return null;
    }
    Answer none =
        proofs.answer(
            sought,
            Trial.NoteKind.NO_WAY_TO_LOST_NODE,
            /* backward= */ true,
            () ->
                LostNodes.wroteNothingBefore(
                    key.graph(), event, sought.relation(true), sought.from(), to));
    return none == Answer.YES ? null : none == Answer.NO ? Doubt.LOSS : Doubt.UNDECIDED;
  }

  @Override
  public @Nullable Doubt after(Key key, Sought sought, Proofs proofs) {
    long event = key.row.id(sought.earlier());
    long skew = sought.trial().skew;
    boolean may =
        isAnyLost(key, sought)
            && (key.isPersists(sought.earlier())
                || (key.coverage.crossings().wasAnyWritten(sought.from() - skew, sought.to() + skew)
                    && !proofs.shows(
                        sought,
                        Trial.NoteKind.NO_WAY_TO_LOST_NODE,
                        /* backward= */ false,
                        () ->
                            LostNodes.readNothingAfter(
                                key.graph(),
                                event,
                                sought.relation(false),
                                sought.from(),
                                sought.to()))));
    return may ? Doubt.LOSS : null;
  }

  @Override
  public @Nullable Doubt afterSoFar(Key key, Sought sought, Proofs proofs) {
    return isAnyLost(key, sought) && mayHaveLedToWrite(key, sought, proofs) ? Doubt.LOSS : null;
  }

  /** What needs no order counts every node's loss as {@link Blindspot#MISSING_RECORDS}. */
  @Override
  public @Nullable Doubt anywhere(Key key, Sought sought) {
    return null;
  }

  /** A node on which the same actor can have lived is related to the others. */
  @Override
  public @Nullable Doubt between(Key key, Sought sought, Proofs proofs, BooleanSupplier leaves) {
    Doubt enters = sought.isOfSteps() ? null : before(key, sought, proofs);
    return enters != null && leaves.getAsBoolean() ? enters : null;
  }

  private static boolean isAnyLost(Key key, Sought sought) {
    Slot slot = sought.slot();
    return slot == null
        ? key.coverage.anyNodeLacksRecords(sought.from(), sought.to())
        : key.coverage.anyNodeLostEvents(slot, sought.from(), sought.to());
  }

  /** If it has not, each further write during the loss has the trigger looked at again. */
  private static boolean mayHaveLedToWrite(Key key, Sought sought, Proofs proofs) {
    Trial trial = sought.trial();
    long frontier = key.moment.frontier();
    long skew = key.skewSince(trial.clock);
    long code = trial.code(Trial.NoteKind.NO_WRITE_THROUGH, sought.relation().ordinal());
    long shownThrough = Math.max(trial.clock, key.row.notes.get(code));
    if (key.isPersists(trial.cell)) {
      return true;
    } else if (!key.coverage.anyNodeLacksRecords(shownThrough, frontier)) {
      return false;
    }
    key.coverage.awaitWritesAfter(frontier);
    if (!key.coverage.crossings().wasAnyWritten(shownThrough - skew, frontier + skew)) {
      return false;
    }
    boolean none =
        proofs.mayTry(sought, code)
            && LostNodes.readNothingAfter(
                key.graph(), trial.record, sought.relation(), trial.clock, frontier);
    if (none) {
      key.row.notes.put(trial.record, code, frontier);
    }
    return !none;
  }
}
