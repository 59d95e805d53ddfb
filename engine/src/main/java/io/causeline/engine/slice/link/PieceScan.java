package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Cell;
import io.causeline.wire.Stamp;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The loops that every record of a piece passes through. It writes their {@link Hops}, indexes
 * their links, and lists the few that need more. One record is unlike the next, so it calculates
 * with 0 and 1 where a branch would be mispredicted. See journal/decisions/leaner-linker.md.
 */
final class PieceScan {
  // The numbers of a record's flags, beside those that it has from its type's Handling.
  private static final int INDEXED_CAUSE = 5;
  private static final int FAR_CAUSE = 6;
  private static final int FAR_PREVIOUS = 7;

  /** By {@link Records#links}: the traits that those add to the type's. */
  private static final long[] ADDED =
      IntStream.range(0, Records.LINKS).mapToLong(PieceScan::addedBy).toArray();

  /** The records that a pattern may fit. */
  final Positions events = new Positions();

  /** Those whose type is {@link Handling#SPECIAL}, or that have an unknown link. */
  final Positions special = new Positions();

  /** Each actor's last step that a window may count, and its last before each break. */
  final Positions lastSteps = new Positions();

  /** The last record of each actor that outlives its incarnations. */
  final Positions lastRecords = new Positions();

  /** How many of the slice's records so far are steps. */
  long messages;

  private final Handlings handlings;
  private final IndexKeys index;
  private final NodeRuns runs = new NodeRuns();

  private final Positions selected = new Positions();

  /** By the record's place in the piece. */
  private byte[] flags = new byte[0];

  private int[] causesAt = new int[0];
  private int[] orders = new int[0];

  /** By the actor's number in the piece: a position, or -1. */
  private int[] lastStepOf = new int[0];

  /** By the same number: how many of its steps a window may count. */
  private int[] stepsOf = new int[0];

  /** A position or -1, by {@link Records#orderOf}. */
  private int[] lastRecordOf = new int[0];

  /** The last one that this slice has read. */
  private long oldResult;

  PieceScan(Handlings handlings, IndexKeys index) {
    this.handlings = handlings;
    this.index = index;
  }

  void beginSlice(PieceTable table) {
    runs.reset(table);
    messages = 0;
    oldResult = Stamp.NONE;
  }

  /**
   * Reads the piece that was decoded last, whose actors have the numbers from {@code firstActor}.
   */
  void read(Records records, int piece, int firstActor, Receivers receivers) {
    int start = records.table.starts[piece];
    int end = records.table.starts[piece + 1];
    int actors = records.actorCount() - firstActor;
    clear(end - start, actors);
    findCauses(records, start, end - start);
    for (int next = 0;
        (next = link(records, next, start, end - start, firstActor)) < end - start; ) {
      handlings.meet(records.typeNumber(start + next));
    }
    messages += Positions.count(flags, Handling.STEP, end - start);
    events.select(flags, Handling.EVENT, start, end - start);
    special.select(flags, Handling.SPECIAL, start, end - start);
    selected.select(flags, Handling.RECEIVE, start, end - start);
    receivers.add(records, selected);
    index(records, start, end - start);
    selected.select(flags, Handling.COUNTED_STEP, start, end - start);
    listLastSteps(records, firstActor, actors);
    listLastRecords(records, actors);
  }

  private void clear(int records, int actors) {
    if (flags.length < records + Positions.BLOCK) {
      flags = new byte[2 * records + Positions.BLOCK];
      causesAt = new int[2 * records];
      orders = new int[2 * records];
    }
    Arrays.fill(flags, records, records + Positions.BLOCK, (byte) 0);
    lastSteps.clear(records);
    lastRecords.clear(actors);
    if (lastStepOf.length < actors) {
      lastStepOf = new int[2 * actors];
      stepsOf = new int[2 * actors];
      lastRecordOf = new int[4 * actors];
    }
    Arrays.fill(lastStepOf, 0, actors, -1);
    Arrays.fill(stepsOf, 0, actors, 0);
    Arrays.fill(lastRecordOf, 0, 2 * actors, -1);
  }

  /** Finds each cause's position, and begins the flags with those of the links. */
  private void findCauses(Records records, int start, int count) {
    long firstId = records.id(start);
    int[] found = causesAt;
    byte[] allFlags = flags;
    for (int place = 0; place < count; place++) {
      long cause = records.cause(start + place);
      long previous = records.previous(start + place);
      int causeAt = runs.position(cause);
      found[place] = causeAt;
      long differs = cause ^ previous;
      // Only the signs count. A record's id is positive.
      int indexed = (int) ((-cause & (differs | -differs)) >>> 63);
      int isFar = indexed & causeAt >>> 31;
      int followsFar = (int) ((-previous & previous - firstId) >>> 63);
      allFlags[place] =
          (byte) (indexed << INDEXED_CAUSE | isFar << FAR_CAUSE | followsFar << FAR_PREVIOUS);
    }
  }

  /** Stops at a type that is new to the slice. With no call, it keeps its arrays in registers. */
  private int link(Records records, int from, int start, int count, int firstActor) {
    long[] traits = handlings.traits();
    int[] allOrders = orders;
    for (int place = from; place < count; place++) {
      long form = records.form(start + place);
      long ofType = Cell.type(form) < traits.length ? traits[Cell.type(form)] : 0;
      if (ofType == 0) {
        return place;
      }
      long added = ADDED[Records.linksOf(form)];
      int order = Records.orderOf(form);
      allOrders[place] = order;
      lastRecordOf[order - 2 * firstActor] = start + place;
      // A record is a receive only if both its type and its links allow it.
      flags[place] |= (byte) ((ofType | added) ^ (ofType ^ added) & 1 << Handling.RECEIVE);
      int causeAt = causesAt[place];
      // A cause in the same piece is an earlier record.
      int outside = (causeAt - start | start + place - causeAt) >> 31;
      int differs = allOrders[causeAt - start & ~outside] ^ order;
      long isOwn = (differs - 1 >> 31 & ~outside) & Hops.CAUSE_IS_OWN;
      long hopFlags = (ofType | added) & Handling.HOP_FLAGS | isOwn;
      records.hops.put(start + place, hopFlags, causeAt, records.actorOf(form));
    }
    return count;
  }

  private static long addedBy(int links) {
    boolean inOwnOrder = (links & Records.ON_STRAND) == 0;
    boolean hasCause = (links & Records.HAS_CAUSE) != 0;
    return (inOwnOrder ? 0 : Hops.ON_STRAND)
        | (hasCause ? Hops.HAS_CAUSE : 0)
        | ((links & Records.INDEX_IS_ZERO) == 0 ? 0 : Hops.RECEIVES_CAUSE)
        | Handling.bit(
            Handling.RECEIVE, inOwnOrder && hasCause && (links & Records.INDEX_IS_OWN) == 0)
        | Handling.bit(Handling.SPECIAL, (links & Records.HAS_UNKNOWN) != 0)
        // A break in an actor's order is listed with the steps.
        | Handling.bit(Handling.COUNTED_STEP, inOwnOrder && (links & Records.HAS_PREVIOUS) == 0);
  }

  private void index(Records records, int start, int count) {
    selected.select(flags, INDEXED_CAUSE, start, count);
    index.addCauses(records, selected);
    selected.select(flags, FAR_CAUSE, start, count);
    for (int at = 0; at < selected.count; at++) {
      readFarCause(records, selected.at[at]);
    }
    selected.select(flags, FAR_PREVIOUS, start, count);
    for (int at = 0; at < selected.count; at++) {
      long previous = records.previous(selected.at[at]);
      index.add(previous, selected.at[at]);
      index.noteFollowed(records.table, previous);
    }
  }

  private void readFarCause(Records records, int position) {
    long cause = records.cause(position);
    // One old result may be read thousands of times in a row.
    if (cause != oldResult) {
      index.noteFollowed(records.table, cause);
    }
    long previous = records.previous(position);
    if (has(records, position, Handling.READS_RESULT) != 0
        && Stamp.isRecord(previous)
        && (cause == oldResult || !records.table.seemsWithin(cause, OpenWitnesses.USUAL_REACH))) {
      oldResult = cause;
      records.hops.noteOldResult(
          position, runs.position(previous), has(records, position, Handling.HAS_NO_STEPS) != 0);
    }
  }

  private void listLastSteps(Records records, int firstActor, int actors) {
    for (int at = 0; at < selected.count; at++) {
      int position = selected.at[at];
      int actor = records.actorNumber(position) - firstActor;
      int links = records.links(position) & (Records.ON_STRAND | Records.HAS_PREVIOUS);
      if ((links | lastStepOf[actor] >>> 31) == 0) {
        // Steps are found by going back from the last, so those before a break need their own.
        lastSteps.addIf(1, lastStepOf[actor]);
        lastStepOf[actor] = -1;
      }
      int isStep = has(records, position, Handling.COUNTED_STEP);
      lastStepOf[actor] += (position - lastStepOf[actor]) * isStep;
      stepsOf[actor] += isStep;
    }
    for (int actor = 0; actor < actors; actor++) {
      lastSteps.addIf(~lastStepOf[actor] >>> 31, lastStepOf[actor]);
    }
  }

  /** By the actor's number in the piece that was read last. */
  int stepsOf(int actor) {
    return stepsOf[actor];
  }

  /** By the same number: the position of its last record in its own order. */
  int lastRecordOf(int actor) {
    return lastRecordOf[2 * actor];
  }

  private void listLastRecords(Records records, int actors) {
    for (int actor = 0; actor < actors; actor++) {
      int last = lastRecordOf[2 * actor];
      if (last >= 0) {
        lastRecords.addIf(has(records, last, Handling.OUTLIVES), last);
      }
    }
  }

  private int has(Records records, int position, int trait) {
    return (int) handlings.traits()[records.typeNumber(position)] >>> trait & 1;
  }
}
