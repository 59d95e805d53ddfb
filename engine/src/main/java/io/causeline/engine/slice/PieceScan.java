package io.causeline.engine.slice;

import io.causeline.wire.Stamp;
import java.util.Arrays;

/**
 * The loops that every record of a piece passes through. It writes their {@link Hops}, indexes
 * their links, and lists the few that need more. One record is unlike the next, so it calculates
 * with 0 and 1 where a branch would be mispredicted. See journal/leaner-linker.md.
 */
final class PieceScan {
  /** Positions in the piece, in order. */
  static final class Positions {
    int[] at = new int[0];
    int count;

    private void clear(int room) {
      at = at.length <= room ? new int[2 * room + 1] : at;
      count = 0;
    }

    private void addIf(int wanted, int position) {
      at[count] = position;
      count += wanted;
    }
  }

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

  // By the record's place in the piece.
  private long[] traitsOf = new long[0];
  private int[] causesAt = new int[0];

  // By the actor's number in the piece, from 1: a position, or -1. What is not wanted goes to 0.
  private int[] lastStepOf = new int[0];
  private int[] lastRecordOf = new int[0];

  PieceScan(Handlings handlings, IndexKeys index) {
    this.handlings = handlings;
    this.index = index;
  }

  void beginSlice(PieceTable table) {
    runs.reset(table);
    messages = 0;
  }

  /**
   * Reads the piece that was decoded last, whose actors have the numbers from {@code firstActor}.
   */
  void read(Records records, int piece, int firstActor, Receivers receivers) {
    int start = records.table.starts[piece];
    int end = records.table.starts[piece + 1];
    int actors = records.actorCount() - firstActor;
    clear(end - start, actors);
    lookUp(records, start, end);
    index(records, start, end);
    link(records, start, end, receivers);
    list(records, start, end, firstActor - 1);
    for (int actor = 1; actor <= actors; actor++) {
      lastSteps.addIf(~lastStepOf[actor] >>> 31, lastStepOf[actor]);
      lastRecords.addIf(~lastRecordOf[actor] >>> 31, lastRecordOf[actor]);
    }
  }

  private void clear(int records, int actors) {
    if (traitsOf.length < records) {
      traitsOf = new long[2 * records];
      causesAt = new int[2 * records];
    }
    events.clear(records);
    special.clear(records);
    lastSteps.clear(records);
    lastRecords.clear(actors);
    index.makeRoom(2 * records);
    if (lastStepOf.length <= actors) {
      lastStepOf = new int[2 * actors + 1];
      lastRecordOf = new int[2 * actors + 1];
    }
    Arrays.fill(lastStepOf, 0, actors + 1, -1);
    Arrays.fill(lastRecordOf, 0, actors + 1, -1);
  }

  /** Only this loop calls anything, so the others keep their arrays in registers. */
  private void lookUp(Records records, int start, int end) {
    for (int position = start; position < end; position++) {
      traitsOf[position - start] = handlings.traits(records.typeNumber(position));
      causesAt[position - start] = runs.position(records.cause(position));
    }
  }

  private void index(Records records, int start, int end) {
    long firstId = records.id(start);
    for (int position = start; position < end; position++) {
      long cause = records.cause(position);
      long previous = records.previous(position);
      int isFar = causesAt[position - start] >>> 31;
      index.addIf(isRecord(cause) & ~isZero(cause ^ previous), isFar, cause, position);
      index.addIf(isRecord(previous) & (int) ((previous - firstId) >>> 63), 1, previous, position);
    }
  }

  private void link(Records records, int start, int end, Receivers receivers) {
    for (int position = start; position < end; position++) {
      long traits = traitsOf[position - start];
      long cause = records.cause(position);
      int causeAt = causesAt[position - start];
      int inPiece = ~(causeAt - start | end - 1 - causeAt) >>> 31;
      int compared = position + (causeAt - position) * inPiece;
      int isOwn = inPiece & isZero(records.order(compared) ^ records.order(position));
      int onStrand = records.order(position) & 1;
      int receivesCause = isZero(records.causeIndex(position));
      long flags =
          (traits & Handling.HOP_FLAGS)
              | onStrand * Hops.ON_STRAND
              | isRecord(cause) * Hops.HAS_CAUSE
              | receivesCause * Hops.RECEIVES_CAUSE
              | isOwn * Hops.CAUSE_IS_OWN;
      records.hops.put(position, flags, causeAt, records.actor(position));
      int isReceive = isRecord(cause) & ~isZero(records.causeIndex(position) ^ Stamp.OWN);
      receivers.addIf(
          isReceive & ~onStrand & has(traits, Handling.SETTLED), receivesCause, records, position);
    }
  }

  private void list(Records records, int start, int end, int actorBefore) {
    int steps = 0;
    for (int position = start; position < end; position++) {
      long traits = traitsOf[position - start];
      long previous = records.previous(position);
      int hasUnknownLink = (int) ((records.cause(position) | previous) >>> 63);
      steps += has(traits, Handling.STEP);
      events.addIf(has(traits, Handling.EVENT), position);
      special.addIf(has(traits, Handling.SPECIAL) | hasUnknownLink, position);
      int actor = records.actorNumber(position) - actorBefore;
      int inOwnOrder = ~records.order(position) & 1;
      if ((inOwnOrder & ~isRecord(previous) & ~lastStepOf[actor] >>> 31) != 0) {
        // Steps are found by going back from the last, so those before a break need their own.
        lastSteps.addIf(1, lastStepOf[actor]);
        lastStepOf[actor] = -1;
      }
      lastStepOf[actor * has(traits, Handling.COUNTED_STEP)] = position;
      lastRecordOf[actor * (has(traits, Handling.OUTLIVES) & inOwnOrder)] = position;
    }
    messages += steps;
  }

  private static int has(long traits, int trait) {
    return (int) traits >>> trait & 1;
  }

  private static int isZero(long bits) {
    return (int) (~(bits | -bits) >>> 63);
  }

  /** As {@link Stamp#isRecord}. */
  private static int isRecord(long link) {
    return (int) ((-link & ~link) >>> 63);
  }
}
