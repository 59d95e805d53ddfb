package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.order.RecentWrites;
import io.causeline.engine.order.Through;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.WriteWitness;
import io.causeline.engine.state.Row;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Proves that one cell leads to another, from what the cells hold and with no question. Each {@link
 * Cell} names its nearest cause among its key's events, the senders on the way, and a send its
 * first receive. Those are real links, so true is a proof. False means only that they do not show
 * it, and a search must decide.
 */
final class Witnesses {
  /** A walk goes on for so many parents, though it has passed the first event by the clocks. */
  private static final int PARENTS_ASSURED = 64;

  private final Key key;
  private final Row row;

  /** A record that is not positive is a continuation's. */
  interface RecordTest {
    boolean passes(long record, long actor);
  }

  Witnesses(Key key) {
    this.key = key;
    row = key.row;
  }

  /** In a loop of messages, the parents of each event are all the earlier ones of its key. */
  private boolean goesOn(int walked, int cell, int a) {
    if (walked < PARENTS_ASSURED) {
      return true;
    }
    key.spend(1);
    key.budget.spend(1);
    return row.clock(cell) >= row.clock(a);
  }

  /** Whether {@code a} is sure to cause {@code b}. */
  boolean showCause(int a, int b, @Nullable Through through) {
    if (mayChangeStrands(a, b, through)) {
      return false;
    }
    for (int cell = b, walked = 0;
        row.is(cell, Cell.SHARES_PARENTS_CAUSES)
            && passes(cell, a, b, through)
            && goesOn(walked, cell, a);
        walked++) {
      int parent = row.find(row.words[cell + Cell.PARENT]);
      if (parent == Row.NO_CELL) {
        // The way from a read to a further write shows only an order.
        RecentWrites.Source source = sourceOf(row.words[cell + Cell.PARENT], a);
        return source != null && source.isDirect() && isEvent(source, a);
      } else if (key.type(parent).hidesCauses()) {
        return false;
      } else if (parent == a) {
        return row.is(cell, Cell.CAUSED_BY_PARENT) || key.type(a).causesWhatFollows();
      } else if (key.type(parent).kind == RecordKind.WAIT || !admitsCell(parent, a, b, through)) {
        return false;
      }
      cell = parent;
    }
    return false;
  }

  /** Whether the key's events among the causes of {@code b} are all here, and none is {@code a}. */
  boolean showNoCause(int a, int b) {
    int cell = b;
    for (int walked = 0;
        cell != Row.NO_CELL
            && row.id(cell) != row.id(a)
            && row.is(cell, Cell.NO_OTHER_CAUSES)
            && goesOn(walked, cell, a);
        walked++) {
      if (row.words[cell + Cell.PARENT] == Stamp.NONE) {
        return true;
      }
      cell = row.find(row.words[cell + Cell.PARENT]);
    }
    return false;
  }

  /** Whether {@code a} is sure to have happened before {@code b}. */
  boolean showOrder(int a, int b, @Nullable Through through) {
    return (through == null && row.words[b + Cell.PARENT] == row.id(a))
        || anyLeadsTo(a, b, through, (record, actor) -> follows(a, record, actor, through))
        || (row.hasUnusedCell() && anyEffectLeadsTo(a, b, through));
  }

  private boolean anyEffectLeadsTo(int a, int b, @Nullable Through through) {
    for (int number = 0; number < Math.min(row.cellCount, Waypoints.CELLS_MAX); number++) {
      int effect = row.cellAt(number);
      if (row.is(effect, Cell.EFFECT)
          && row.words[effect + Cell.PARENT] == row.id(a)
          && passes(effect, a, b, through)
          && anyLeadsTo(
              a,
              b,
              through,
              (record, actor) ->
                  actor == row.actor(effect) && isAtOrAfter(record, -row.id(effect)))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a record other than {@code a} is sure to have happened before {@code b}. */
  boolean leadsTo(Vertex earlier, int a, int b) {
    return earlier.id != row.id(a)
        && !earlier.onStrand
        && anyLeadsTo(
            a,
            b,
            null,
            (record, actor) -> actor == earlier.actor && isAtOrAfter(record, earlier.id));
  }

  /** Whether a record that leads to {@code b} by an allowed path is {@code a}, or passes a test. */
  boolean anyLeadsTo(int a, int b, @Nullable Through through, RecordTest test) {
    if (mayChangeStrands(a, b, through)) {
      return false;
    }
    for (int cell = b, walked = 0;
        cell != Row.NO_CELL && admitsCell(cell, a, b, through) && goesOn(walked, cell, a);
        walked++) {
      long head = row.words[cell];
      if (cell == a
          || test.passes((head & Cell.ON_STRAND) == 0 ? row.id(cell) : 0, row.actor(cell))) {
        return true;
      }
      for (int at = cell + Cell.sendersAt(head); at < cell + Cell.namesAt(head); at += 2) {
        if (!admitsSender(cell, at, a, b, through)) {
          return false;
        } else if (test.passes(row.words[at], row.words[at + 1])) {
          return true;
        }
      }
      if (through != null && (head & Cell.LISTS_ALL_SENDERS) == 0) {
        return false;
      }
      long parent = row.words[cell + Cell.PARENT];
      if (WriteWitness.isCode(parent)) {
        return anyLeadsToRead(parent, a, b, through, test);
      }
      cell = parent == Stamp.NONE ? Row.NO_CELL : row.find(parent);
    }
    return false;
  }

  /**
   * Whether {@code a} is sure to have happened before the reads with this code, on the way to
   * {@code b}.
   */
  boolean showOrderToRead(long code, int a, int b, @Nullable Through through) {
    return !mayChangeStrands(a, b, through)
        && anyLeadsToRead(
            code, a, b, through, (record, actor) -> follows(a, record, actor, through));
  }

  private boolean anyLeadsToRead(
      long code, int a, int b, @Nullable Through through, RecordTest test) {
    RecentWrites.Source source = sourceOf(code, a);
    return source == null || source.actor() == WriteWitness.EVENT
        ? isEvent(source, a)
        : (through == null || admits(source.record(), source.actor(), a, b, through))
            && test.passes(source.record(), source.actor());
  }

  private RecentWrites.@Nullable Source sourceOf(long parent, int a) {
    return WriteWitness.isCode(parent)
            && !key.coverage
                .crossings()
                .mayBeHashedTwoWays(row.clock(a) - Timing.WRITE_AWAITED, Long.MAX_VALUE)
        ? key.recentWrites()
            .sourceOf(parent, row.clock(a) - key.skewSince(row.clock(a)), key.moment)
        : null;
  }

  private boolean isEvent(RecentWrites.@Nullable Source source, int a) {
    return source != null
        && source.actor() == WriteWitness.EVENT
        && source.record() == row.id(a)
        && key.type(a).event() == EventKind.PERSIST;
  }

  /**
   * Whether a record in an actor's own order is at or after {@code a}, or its first receive. A
   * record that is not positive is a continuation's, and so in no such order.
   */
  boolean follows(int a, long record, long actor, @Nullable Through through) {
    long head = row.words[a];
    int receive = a + Cell.firstReceiveAt(head);
    return (actor == row.actor(a) && (head & Cell.ON_STRAND) == 0 && isAtOrAfter(record, row.id(a)))
        || (hasReceive(head, through)
            && actor == row.words[receive + 1]
            && isAtOrAfter(record, row.words[receive]));
  }

  /**
   * If a record is of the actor of {@code a}, or of its first receive, on another node, returns
   * that earlier record. Otherwise returns {@link Stamp#NONE}.
   */
  long earlierElsewhere(int a, long record, long actor, @Nullable Through through) {
    long head = row.words[a];
    int receive = a + Cell.firstReceiveAt(head);
    long earlier =
        actor == row.actor(a) && (head & Cell.ON_STRAND) == 0
            ? row.id(a)
            : hasReceive(head, through) && actor == row.words[receive + 1]
                ? row.words[receive]
                : Stamp.NONE;
    boolean elsewhere =
        Stamp.isRecord(record)
            && Stamp.isRecord(earlier)
            && Stamp.node(record) != Stamp.node(earlier);
    return elsewhere ? earlier : Stamp.NONE;
  }

  private static boolean hasReceive(long head, @Nullable Through through) {
    return (head & Cell.HAS_FIRST_RECEIVE) != 0
        && (through == null || (head & Cell.RECEIVE_IS_INDIRECT) == 0);
  }

  private static boolean isAtOrAfter(long record, long other) {
    return record >= other && other > 0 && Stamp.node(record) == Stamp.node(other);
  }

  /** Whether a path may pass all the actors between a cell and its parent. */
  private boolean passes(int cell, int a, int b, @Nullable Through through) {
    long head = row.words[cell];
    boolean passes = through == null || (head & Cell.LISTS_ALL_SENDERS) != 0;
    for (int at = cell + Cell.sendersAt(head);
        passes && through != null && at < cell + Cell.namesAt(head);
        at += 2) {
      passes = admitsSender(cell, at, a, b, through);
    }
    return passes;
  }

  private boolean admitsCell(int cell, int a, int b, @Nullable Through through) {
    return through == null
        || admits(row.id(cell), row.actor(cell), a, b, through)
        || through.surelyNames(key.type(cell).role, () -> row.values(cell, key.type(cell))[0]);
  }

  /** {@code at} is the place of one of the cell's senders. */
  private boolean admitsSender(int cell, int at, int a, int b, @Nullable Through through) {
    if (through == null || admits(row.words[at], row.words[at + 1], a, b, through)) {
      return true;
    }
    long head = row.words[cell];
    int sender = (at - cell - Cell.sendersAt(head)) / 2;
    return (head & Cell.NAMES_SENDERS) != 0
        && through.namesSender(row.words[cell + Cell.namesAt(head) + sender], key.types.idCodes());
  }

  private boolean admits(long record, long actor, int a, int b, Through through) {
    return isOwn(record, actor, a)
        || isOwn(record, actor, b)
        || through.namesEntity(actor, key.types.idCodes());
  }

  /** An actor of another cluster, or with another journal, can have the same identity. */
  private boolean isOwn(long record, long actor, int cell) {
    if (actor != row.actor(cell)) {
      return false;
    }
    Role role = key.type(cell).role;
    int node = Stamp.node(Math.abs(record));
    int own = Stamp.node(row.id(cell));
    return node == own
        || (role.nature() == Role.Nature.ENTITY
            && key.coverage.shareCluster(node, role.home(), own, role.home()));
  }

  /**
   * One thread's strands share an identity, so no cell shows a path that goes from one to another.
   */
  private boolean mayChangeStrands(int a, int b, @Nullable Through through) {
    return through != null && (isThreads(a) || isThreads(b));
  }

  private boolean isThreads(int cell) {
    return key.type(cell).role.nature() == Role.Nature.THREAD;
  }
}
