package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Steps;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Route;
import io.causeline.engine.state.Row;
import io.causeline.wire.Keys;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One trigger with one set of values, and the window in which one clause looks for events. */
final class Trial {
  /** In place of bindings, for a clause that needs none. */
  static final Object[] NO_VALUES = new Object[0];

  final Check check;
  int use;
  int cell;
  long record;
  long clock;

  /** The cells of the earlier events of a {@code when} sequence. */
  final List<Integer> earlier;

  final @Nullable Object[] bindings;

  /** Events outside these times surely do not count. */
  long from;

  long to;
  long skew;
  int closingCell = Row.NO_CELL;

  /** Why the end of history may not be after the trigger. */
  @Nullable Doubt closingDoubt;

  /** Why the events of its sequence may not be in order, so that it would be no trigger. */
  @Nullable Doubt sequenceDoubt;

  /** The variables whose values its suspect leaves out, since they may be others. */
  List<Integer> unsureVariables = List.of();

  /** Whether a step of its actor is already sure to wake its key. */
  boolean watched;

  Trial(Row row, Check check, int use, @Nullable Object[] bindings, List<Integer> earlier) {
    this.bindings = bindings;
    this.earlier = earlier;
    this.check = check;
    turnTo(row, use);
  }

  /** The short path has one trial for all of a clause's triggers. */
  void turnTo(Row row, int ofUse) {
    use = ofUse;
    closingDoubt = null;
    cell = row.cellOf(use);
    record = row.id(cell);
    clock = row.clock(cell);
  }

  /** The same trial, in the same window, with its values read. */
  Trial with(Row row, @Nullable Object[] values) {
    Trial read = new Trial(row, check, use, values, earlier);
    read.from = from;
    read.to = to;
    read.skew = skew;
    read.closingCell = closingCell;
    read.closingDoubt = closingDoubt;
    read.sequenceDoubt = sequenceDoubt;
    return read;
  }

  /** The actor whose steps are counted. */
  Steps.Stepper stepper() {
    Object id = Route.valueOf(Objects.requireNonNull(check.namedActors.get(0).id()), bindings);
    return new Steps.Stepper(check.steppedKind(), id, check.rule.services());
  }

  /**
   * Stands for that actor in a note's code. Whole numbers never share a code, and need no secret.
   */
  long stepperCode() {
    Object id = stepper().id();
    long code = id instanceof Long ? Keys.code(id) : check.noteCodes.of(id);
    return RecordType.address(check.steppedKind(), code);
  }

  /** The code of a note that belongs to this trigger and clause. It is the same on any monitor. */
  long code(NoteKind kind, long subject) {
    return code(check, record, kind, subject);
  }

  static long code(Check check, long record, NoteKind kind, long subject) {
    return Keys.combine(Keys.combine(Keys.combine(check.code, record), kind.ordinal()), subject);
  }

  /** Tells apart the trials of one trigger. */
  long valuesCode() {
    long code = 0;
    for (Object value : bindings) {
      code = value == Route.UNBOUND ? code : Keys.combine(code, check.noteCodes.of(value));
    }
    return code;
  }

  /** What a trigger notes. */
  enum NoteKind {
    BEFORE,
    CAUSES,
    IN_STEP_WINDOW,
    STEPS_COUNTED,
    LAST_STEP,
    STEPPING_ACTOR,
    NOTHING_RELATED,
    CHAIN_BEGUN,
    ALL_CAUSES_KNOWN,
    ALL_WRITERS_KNOWN,
    SUSPECT_SHOWN,
    POSTPONED,
    AWAITS_OUTCOME,
    UNDECIDED_STEP,
    UNDECIDED_STEP_AT,
    NO_WAY_TO_LOST_NODE,
    ONLY_RELATED,
    NO_WRITE_THROUGH,
    NO_UNMONITORED_END,
    NEEDED_BY_CHAIN,
    /** A violation that is proved, and whose report waits only for its chain. */
    AWAITS_CHAIN,
    AWAITS_NAME,
    NO_CROSSING
  }
}
