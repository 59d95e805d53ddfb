package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Order;
import io.causeline.engine.order.Related;
import io.causeline.engine.order.Search;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Looks for one trigger's events among the records that are related to it, and not in its key. */
final class BusyKeySearch {
  private final Key key;
  private final BusyKeyIndex busyIndex;
  private final Trial trial;
  private final Check check;

  /** The key's events that may count. No other does, unless there is a doubt. */
  final IntArrayList candidates = new IntArrayList();

  /** The time of an event that makes the clause hold, or 0. The key may no longer have it. */
  long heldAt;

  @Nullable Doubt doubt;

  /** The one record that may count, if that is undecided and in the key, and the walk was whole. */
  long onlyAwaited = Stamp.NONE;

  private int related;

  /** How many records were looked at. */
  int work;

  /** The trial must have its values. */
  BusyKeySearch(Key key, BusyKeyIndex busyIndex, Trial trial) {
    this.key = key;
    this.busyIndex = busyIndex;
    this.trial = trial;
    check = trial.check;
  }

  /** It throws while it waits. */
  void run() {
    long fall = check.relation.causal() && !mayCross() ? 0 : key.fallSince(trial.from);
    Doubt unmet =
        Related.offer(
            key.graph(),
            trial.record,
            check.relation,
            Math.max(0, trial.from - fall - readEarlyBy()),
            trial.to + fall,
            this::settles);
    doubt = Doubt.first(unmet, doubt);
    onlyAwaited = unmet == null && related == 1 ? onlyAwaited : Stamp.NONE;
  }

  private boolean settles(Vertex record) {
    long since = Math.min(record.clock, trial.clock);
    long skew = key.coverage.nodeClocks.skewBetween(record.id, trial.record, since);
    work++;
    long apart =
        check.relation.backward()
            ? Orders.apart(record.clock, record.type.event() == EventKind.PERSIST, trial.clock)
            : Orders.apart(
                trial.clock, check.relation.forward() && key.isPersists(trial.cell), record.clock);
    long within = check.hasTime ? check.clause.withinMicros() : Long.MAX_VALUE / 2;
    Answer matches = apart > within + skew ? Answer.NO : key.matches(check, record, trial.bindings);
    if (matches == Answer.NO) {
      return false;
    }
    int use = busyIndex.useOf(key.row.find(record.id));
    related++;
    if (use >= 0 && key.row.is(key.row.cellOf(use), Cell.UNDECIDED)) {
      onlyAwaited = record.id;
    }
    if (use >= 0 && !check.isHeldByOneEvent) {
      candidates.add(use);
      return false;
    }
    Order order = order(record);
    Doubt undecided = order.answer() == Answer.NO ? null : key.undecided(record, check.target);
    if (undecided != null) {
      doubt = Doubt.first(doubt, undecided);
      return false;
    }
    if (order.answer() == Answer.YES
        && matches == Answer.YES
        && apart + key.coverage.standstills.between(record.clock, trial.clock) <= within - skew
        && check.isHeldByOneEvent) {
      heldAt = Math.max(record.clock, trial.clock);
      return true;
    }
    if (order.answer() != Answer.NO && doubt == null) {
      doubt =
          order.doubt() != null
              ? order.doubt()
              : matches != Answer.YES
                  ? Doubt.UNREADABLE
                  : check.isHeldByOneEvent ? Doubt.CLOCK : Doubt.FORGOTTEN;
    }
    return false;
  }

  private Order order(Vertex record) {
    Vertex earlier = check.relation.backward() ? record : key.vertex(trial.cell);
    long later = check.relation.backward() ? trial.record : record.id;
    if (check.relation.causal()) {
      return Causes.causes(key.graph(), earlier, later, null);
    }
    // The walk also takes the crossings that are only possible.
    return mayCross() ? Search.before(key.graph(), earlier, later, null) : Order.YES;
  }

  private long readEarlyBy() {
    return Math.max(key.readEarlyBy(check, trial.from), key.readEarlyBy(check, trial.clock));
  }

  private boolean mayCross() {
    long from = trial.from - trial.skew - readEarlyBy();
    return key.coverage.mayCross(from, Long.MAX_VALUE);
  }
}
