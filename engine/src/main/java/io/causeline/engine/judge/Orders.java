package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Effects;
import io.causeline.engine.order.NearestRead;
import io.causeline.engine.order.Order;
import io.causeline.engine.order.Search;
import io.causeline.engine.order.Through;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.state.Notes;
import io.causeline.engine.state.Row;
import io.causeline.rules.Clause;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says how two of a key's events are ordered: from their clocks and witnesses if those tell, and
 * otherwise by asking. A trigger notes each answer, so none is asked twice, and it stays known when
 * the records have expired.
 */
final class Orders {
  /** So many of the later event's causes are tried for an actor that the earlier one reached. */
  private static final int CAUSES_TRIED = 1_000;

  /** So many of the earlier event's effects are tried, as far as they follow within this time. */
  private static final int EFFECTS_TRIED = 12;

  private static final long PROMPT_MICROS = 3 * Slices.MICROS;
  private static final Doubt[] DOUBTS = Doubt.values();
  private static final long NOTED_YES = -1;
  private static final long NOTED_NO = -2;

  /** If false, whatever clocks and witnesses do not show is unknown, and nothing is noted. */
  final boolean asks;

  private final Key key;
  private final Row row;
  private final Witnesses witnesses;

  /** Why the last answer that was unknown is so. */
  Doubt doubt = Doubt.ORDER;

  Orders(Key key, boolean asks) {
    this.asks = asks;
    this.key = key;
    row = key.row;
    witnesses = new Witnesses(key);
  }

  /** Whether the event of cell {@code a} happened before that of {@code b}. */
  Answer before(Trial asker, int a, int b, @Nullable Through through) {
    if (isLaterByClocks(asker, a, b)) {
      return Answer.NO;
    }
    boolean shown = witnesses.showOrder(a, b, through);
    if (shown && !(asks && asker.check.asksAgainLater)) {
      return Answer.YES;
    }
    long code = asker.code(Trial.NoteKind.BEFORE, subject(asker, a, b, through));
    return noted(
        asker, code, () -> shown ? Order.YES : searched(asker, findOrder(asker, a, b, through)));
  }

  private Order findOrder(Trial asker, int a, int b, @Nullable Through through) {
    if (hasMoved(a, b, through)
        || causesCross(a, b, through)
        || (through == null && meetsNearby(asker, a, b))) {
      return Order.YES;
    }
    Order found = search(a, b, through);
    noteCarrier(asker, a, b, found.path());
    return found;
  }

  /** Looks along a path from {@code a} for the effect that would have spared the questions. */
  private void noteCarrier(Trial asker, int a, int b, LongList path) {
    for (int at = 1; at < Math.min(path.size(), EFFECTS_TRIED); at++) {
      Vertex effect = key.graph().find(path.getLong(at), Walk.CAUSES, Long.MAX_VALUE);
      if (effect == null || (effect.receivesMessage() && effect.cause != path.getLong(at - 1))) {
        return;
      } else if (effect.receivesMessage() && witnesses.leadsTo(effect, a, b)) {
        // A send's own receive is a witness already, unless the monitors had no time to find it.
        boolean isNew = at > 1 || key.type(a).event() != EventKind.SEND;
        for (int use = 0; isNew && use < row.useCount; use++) {
          if (row.cellOf(use) == a && row.slot(use) != 0 && key.slot(use).check == asker.check) {
            key.misses.missedCarrier(key.slot(use), effect.type.role.kind(), key.moment.frontier());
          }
        }
        return;
      }
    }
  }

  private Order searched(Trial asker, Order found) {
    if (found.answer() == Answer.YES) {
      key.misses.missedPath(asker.check, key.moment.frontier());
    }
    return found;
  }

  Answer causes(Trial asker, int a, int b, @Nullable Through through) {
    long skew = row.clock(a) > row.clock(b) ? key.skewSince(row.clock(b)) : 0;
    boolean mayFall = skew > 0 && key.coverage.mayCross(row.clock(b) - skew, row.clock(b) + skew);
    if (isSurelyLater(asker, a, b, mayFall ? skew : 0)) {
      return Answer.NO;
    }
    boolean causes = witnesses.showCause(a, b, through);
    boolean shown = causes || (witnesses.showNoCause(a, b) && !mayHaveLookedIntoRecord(a, b));
    if (shown && !(asks && asker.check.asksAgainLater)) {
      return Answer.of(causes);
    }
    long code = asker.code(Trial.NoteKind.CAUSES, subject(asker, a, b, through));
    return noted(
        asker,
        code,
        () -> !shown ? findCause(asker, a, b, through) : causes ? Order.YES : Order.NO);
  }

  private Order findCause(Trial asker, int a, int b, @Nullable Through through) {
    Order found = walkCauses(a, b, through);
    if (found.answer() == Answer.of(!asker.check.clause.negated())) {
      key.misses.missedPath(asker.check, key.moment.frontier());
    }
    return found;
  }

  /** Whether witnesses show the clause's relation with an event, by way of any actors. */
  boolean areWitnessed(Trial trial, int cell) {
    int earlier = trial.check.relation.backward() ? cell : trial.cell;
    int later = trial.check.relation.backward() ? trial.cell : cell;
    return trial.check.relation.causal()
        ? witnesses.showCause(earlier, later, null)
        : witnesses.showOrder(earlier, later, null);
  }

  /** The exact answer with its path, which witnesses do not have. */
  Order search(int a, int b, @Nullable Through through) {
    return Search.before(key.graph(), key.vertex(a), row.id(b), through);
  }

  Order walkCauses(int a, int b, @Nullable Through through) {
    return Causes.causes(key.graph(), key.vertex(a), row.id(b), through);
  }

  Answer noted(Trial asker, long code, Supplier<Order> find) {
    if (!asks) {
      return Answer.UNKNOWN;
    }
    long noted = row.notes.get(code);
    if (noted == Notes.ABSENT) {
      Order order = find.get();
      Doubt why = key.lossOrDelay(order.doubt());
      noted = why != null ? why.ordinal() : order.answer() == Answer.YES ? NOTED_YES : NOTED_NO;
      if (why != Doubt.UNDECIDED) {
        row.notes.put(asker.record, code, noted);
      }
    }
    if (noted < 0) {
      return Answer.of(noted == NOTED_YES);
    }
    doubt = DOUBTS[(int) noted];
    return Answer.UNKNOWN;
  }

  /**
   * Whether the witnesses show the order, but for an entity that has since moved to another node.
   */
  private boolean hasMoved(int a, int b, @Nullable Through through) {
    long received = row.clock(a) + Cell.FIRST_RECEIVE_WITHIN;
    return received <= key.moment.horizon()
        && witnesses.anyLeadsTo(
            a,
            b,
            through,
            (record, actor) -> {
              long earlier = witnesses.earlierElsewhere(a, record, actor, through);
              Vertex later =
                  earlier != Stamp.NONE
                      ? key.graph().find(record, Walk.CAUSES, key.moment.horizon() + 1)
                      : null;
              return later != null
                  && key.graph().hasMovedSince(Stamp.node(earlier), row.clock(a), received, later);
            });
  }

  private boolean causesCross(int a, int b, @Nullable Through through) {
    long since = Math.min(row.clock(a), row.clock(b)) - Slices.MICROS;
    return key.recentWrites().covers(since)
        && since > key.moment.horizon()
        && key.coverage.mayCross(since, row.clock(b))
        && witnesses.showOrderToRead(
            NearestRead.before(key.graph(), row.id(b), through, since), a, b, through);
  }

  /** Tries the two cheap ways in which orders are usually found, before a search. */
  private boolean meetsNearby(Trial asker, int a, int b) {
    return (row.clock(b) - row.clock(a) > PROMPT_MICROS && effectsReach(asker, a, b))
        || causesReach(a, b);
  }

  /**
   * Whether word of an event soon came to an actor that leads to the later one. That receive then
   * takes the place of the event's first, so the key's other clauses need not ask.
   */
  private boolean effectsReach(Trial asker, int a, int b) {
    if (!row.is(a, Cell.HAS_FIRST_RECEIVE)
        || row.clock(a) <= key.moment.horizon()
        || hasFirstEffect(a)) {
      return false;
    }
    LongArrayList path =
        Effects.wayTo(
                key.graph(),
                key.vertex(a),
                row.clock(a) + PROMPT_MICROS,
                EFFECTS_TRIED,
                effect -> witnesses.leadsTo(effect, a, b))
            .path();
    if (path.isEmpty()) {
      return false;
    }
    noteCarrier(asker, a, b, path);
    Vertex effect = Objects.requireNonNull(key.graph().find(path.topLong(), Walk.CAUSES, 0));
    int receive = a + Cell.firstReceiveAt(row.words[a]);
    row.words[receive] = effect.id;
    row.words[receive + 1] = effect.actor;
    row.set(a, Cell.RECEIVE_IS_INDIRECT, true);
    return true;
  }

  /** A receive's witness is already the effect that is most likely to lead on. */
  private boolean hasFirstEffect(int cell) {
    return key.type(cell).event() == EventKind.RECEIVE
        && Stamp.isRecord(row.words[cell + Cell.firstReceiveAt(row.words[cell])]);
  }

  /** The usual reason for a question is that the later event's causes leave its slice. */
  private boolean causesReach(int a, int b) {
    long receive =
        row.is(a, Cell.HAS_FIRST_RECEIVE)
            ? row.words[a + Cell.firstReceiveAt(row.words[a])]
            : Stamp.NONE;
    boolean received = Stamp.isRecord(receive);
    if (!received && row.clock(b) - row.clock(a) > Timing.RETRY) {
      return false;
    }
    long id = row.id(b);
    for (int left = CAUSES_TRIED; left > 0 && Stamp.isRecord(id); left--) {
      Vertex record =
          key.graph().find(id, Walk.CAUSES, Math.max(row.clock(a), key.moment.horizon() + 1));
      if (record == null || record.clock < row.clock(a)) {
        return false;
      } else if (record.cause == row.id(a)
          || (received && record.cause == receive)
          || witnesses.follows(a, record.onStrand ? 0 : id, record.actor, null)) {
        return true;
      }
      id = record.cause;
    }
    return false;
  }

  /** Whether the clocks rule out that {@code a} happened before {@code b}, by whatever way. */
  boolean isLaterByClocks(Trial asker, int a, int b) {
    boolean mayBeLater = row.clock(a) > row.clock(b) || isLaterOnNode(a, b);
    return mayBeLater && isSurelyLater(asker, a, b, key.fallSince(row.clock(b)));
  }

  private boolean isSurelyLater(Trial asker, int a, int b, long anyFall) {
    long fall = anyFall == 0 ? 0 : Math.min(anyFall, skewBetween(a, b));
    if (!isLaterOnNode(a, b) && row.clock(a) <= row.clock(b) + fall) {
      return false;
    }
    long begins = key.futureBegins(asker.check, a);
    return begins == row.clock(a) || a == b || begins > row.clock(b) + anyFall;
  }

  /** How far apart the clocks of two cells could be if their events were simultaneous. */
  long skewBetween(int a, int b) {
    long since = Math.min(row.clock(a), row.clock(b));
    return key.coverage.nodeClocks.skewBetween(row.id(a), row.id(b), since);
  }

  /**
   * How long after an event another one came that follows it. A {@code persists} has the time of
   * its confirmation, and what follows from a read before that is not late, however early it is.
   */
  static long apart(long earlier, boolean isPersists, long later) {
    return isPersists ? later - earlier : Math.abs(later - earlier);
  }

  /**
   * Whether two events are at most so far apart. No clock's error is above {@code skewMost}.
   *
   * @param inOrder whether only a {@code b} that follows {@code a} counts
   */
  Answer areWithin(int a, int b, boolean inOrder, long micros, long skewMost) {
    boolean isReversed = inOrder && row.clock(b) < row.clock(a);
    long excess = apart(row.clock(a), isReversed && key.isPersists(a), row.clock(b)) - micros;
    long atMost = excess + key.coverage.standstills.between(row.clock(a), row.clock(b));
    long skew = atMost <= -skewMost ? skewMost : skewBetween(a, b);
    return atMost <= -skew || excess > skew ? Answer.of(excess <= 0) : Answer.UNKNOWN;
  }

  /** The same for the window of the {@code then} that follows one slot of a sequence. */
  Answer followsInTime(Check check, Slot slot, int earlier, int later) {
    long micros = check.rule.thenMicros().get(check.earlier.indexOf(slot));
    return micros == Clause.NONE
        ? Answer.YES
        : areWithin(earlier, later, true, micros, key.skewSince(0));
  }

  /** Whether the clocks show an event to be earlier than any end that may close a window. */
  boolean isEarlierThanEnds(Trial trial, int cell) {
    long first = row.clock(trial.closingCell);
    if (row.clock(cell) < first - trial.skew) {
      return true;
    }
    int until = Objects.requireNonNull(trial.check.historyUntil).id;
    for (int use = 0; use < row.useCount; use++) {
      int end = row.cellOf(use);
      if (row.slot(use) == until
          && row.clock(end) >= first
          && row.clock(cell) >= row.clock(end) - skewBetween(cell, end)) {
        return false;
      }
    }
    return true;
  }

  private boolean isLaterOnNode(int a, int b) {
    return row.id(a) >= row.id(b) && Stamp.node(row.id(a)) == Stamp.node(row.id(b));
  }

  private long subject(Trial asker, int a, int b, @Nullable Through through) {
    long code = Keys.combine(Keys.code(row.id(a)), row.id(b));
    for (Object value : through == null ? List.of() : through.ids()) {
      code = Keys.combine(code, asker.check.noteCodes.of(value));
    }
    return through == null ? code : code + 1;
  }

  /** Such a look may be a cause, and no cell shows it. */
  private boolean mayHaveLookedIntoRecord(int a, int b) {
    long skew = key.skewSince(row.clock(a));
    return key.coverage.crossings().hasRepeatedRead(row.clock(a) - skew, row.clock(b) + skew);
  }
}
