package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Visit;
import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The writes to a library's shared state that a frame has read, and is not known to come after. If
 * it sends or hands anything on while it has some, it gets an unknown past as of the latest.
 */
public final class Doubts {
  private static final long NO_DEMAND = Long.MIN_VALUE;

  private final Frame frame;
  private @Nullable Visit pending;
  private @Nullable Visit own;
  private @Nullable Standstill standstill;

  /** The date of the latest unknown past that the frame has recorded. */
  private long ownedUpTo = -1;

  /** The sends that a followed join, or a periodic task's order, has last put the frame after. */
  private @Nullable Completion joined;

  /** The frame's latest record when it began to ask for elements, or to cancel. */
  private long demandAt = NO_DEMAND;

  Doubts(Frame frame) {
    this.frame = frame;
  }

  public @Nullable Visit pending() {
    return pending;
  }

  /** Drops those that it has gained since {@link #pending} was this. */
  public void backTo(@Nullable Visit earlier) {
    pending = unknownOf(earlier, null);
  }

  public void read(@Nullable Visit writes) {
    pending = unknownOf(writes, pending);
    frame.stack.hasDoubted |= pending != null;
  }

  /** What an object's list of writes becomes when the frame writes too. */
  public @Nullable Visit write(@Nullable Visit writes, @Nullable Visit maker) {
    long turn = ownTurn();
    long record = ownRecord();
    boolean addsNothing =
        leavesNoVisit(record)
            || (record >= Stamp.NONE
                && ((maker != null && maker.isBy(turn, record))
                    || (writes != null && writes.isBy(turn, record))));
    Visit all = addsNothing ? writes : unknownOf(writes, null);
    for (Visit read = pending; read != null; read = read.next()) {
      all = read.addedTo(all);
    }
    return addsNothing ? all : own().addedTo(all);
  }

  /** Whether the frame, which has this latest record, has no past or is only asking. */
  boolean leavesNoVisit(long record) {
    return !frame.hasRecordedPast() || (record >= Stamp.NONE && record == demandAt);
  }

  /** A write by the frame as it is now. Its past grows only with a record, so one date will do. */
  private Visit own() {
    long turn = ownTurn();
    long record = ownRecord();
    if (own == null || !own.isBy(turn, record) || record < Stamp.NONE) {
      boolean isStep = frame.mode == Frame.Mode.ACTOR;
      own =
          new Visit(turn, record, isStep ? frame.traced : null, Node.recorder().unknownNow(), null);
    }
    return own;
  }

  @SuppressWarnings("ReferenceEquality") // It is made anew with its visit.
  Standstill standstill() {
    Visit now = own();
    if (standstill == null || standstill.visit != now) {
      standstill = new Standstill(now);
    }
    return standstill;
  }

  /** Demand orders nothing. Returns false if the frame was asking already. */
  public boolean beginDemand() {
    boolean isOutermost = demandAt == NO_DEMAND;
    if (isOutermost) {
      demandAt = ownRecord();
    }
    return isOutermost;
  }

  public void endDemand() {
    demandAt = NO_DEMAND;
  }

  /** Notes that the frame is about to be put after these sends. */
  public void join(Completion sends) {
    joined = sends;
    backTo(pending);
  }

  /** Call it only once the frame has entered its step or strand. */
  void record() {
    Visit read = pending;
    if (read != null) {
      pending = null;
      long unknown = read.date();
      for (; read != null; read = read.next()) {
        unknown = Visit.later(unknown, read.date());
      }
      ownedUpTo = Stamp.dateOf(unknown);
      Waits.receiveOpenly(frame, BuiltIn.COMPLETION, unknown, 0, "", true);
    }
  }

  private @Nullable Visit unknownOf(@Nullable Visit writes, @Nullable Visit others) {
    Visit unknown = others;
    for (Visit write = writes; write != null; write = write.next()) {
      if (!comesAfter(write)) {
        unknown = write.addedTo(unknown);
      }
    }
    return unknown;
  }

  private boolean comesAfter(Visit write) {
    if (write.turn() == frame.turn()
        || Stamp.dateOf(write.date()) <= ownedUpTo
        || (frame.mode == Frame.Mode.ACTOR && write.actor() == frame.traced)) {
      return true;
    }
    return isAmong(joined, write)
        || isAmong(frame.earlierRun(), write)
        || isAmong(frame.continuation.inputs(), write)
        || isAmong(frame.continuation.giving(), write);
  }

  private static boolean isAmong(@Nullable Completion sends, Visit write) {
    for (Completion send = sends; send != null; send = send.also) {
      if (Stamp.isRecord(send.record)
          && write.record() >= Stamp.NONE
          && (send.record == write.record()
              || (send.turn != 0 && send.turn == write.turn() && send.record > write.record()))) {
        return true;
      }
    }
    return false;
  }

  /** A continuation that has only its set-up's past writes as its giver. */
  private @Nullable SetUp givers() {
    boolean isBare = frame.continuation.bare && frame.continuation.setUp().turn != 0;
    return isBare ? frame.continuation.setUp() : null;
  }

  private long ownTurn() {
    SetUp giver = givers();
    return giver == null ? frame.turn() : giver.turn;
  }

  long ownRecord() {
    SetUp giver = givers();
    return giver == null ? frame.latestRecord() : giver.record;
  }
}
