package io.causeline.engine.slice.link;

import io.causeline.engine.plan.RecordValues;
import io.causeline.engine.protocol.Cell;
import io.causeline.wire.Keys;
import io.causeline.wire.SecretCodes;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.BatchValues;
import java.util.Arrays;

/** Finds the first receives of a slice's events. One thread uses it. */
final class Receivers {
  private static final int RECEIVES_TO_TELL = 32;

  private int[] receives = new int[0];
  private int count;

  /** How many of them have a recent cause in an earlier slice. */
  private int fromEarlier;

  /** By an event's position: that of its first receive, or {@link PieceTable#ELSEWHERE}. */
  private int[] firstOf = new int[0];

  /**
   * A send is sought only a few slices back, so this keeps to {@link Cell#FIRST_RECEIVE_WITHIN}.
   */
  private long latest;

  /** It is negative if some receive was later than that. */
  private long tooLate;

  /** 1 if some slot {@linkplain io.causeline.engine.plan.Slot#needsFirstEffect needs} them. */
  private int withEffects;

  private SecretCodes secret = new SecretCodes(0);

  void beginSlice(int records, long sliceEnd, boolean findsEffects, SecretCodes keySecret) {
    secret = keySecret;
    withEffects = findsEffects ? 1 : 0;
    if (firstOf.length < records) {
      firstOf = new int[records + records / 8];
      receives = new int[firstOf.length];
    }
    count = 0;
    tooLate = 0;
    latest = sliceEnd + Cell.FIRST_RECEIVE_WITHIN - (OpenWitnesses.REACH_MAX + 1) * Slices.MICROS;
  }

  /** Takes the records that receive a message in their actor's own order, and are not tentative. */
  void add(Records records, Positions candidates) {
    int end = count;
    for (int at = 0; at < candidates.count; at++) {
      int position = candidates.at[at];
      int receivesCause = records.causeIndex(position) - 1 >>> 31;
      receives[end] = position;
      long early = latest - records.clock(position);
      tooLate |= early;
      end += (receivesCause | withEffects) & (int) (~early >>> 63);
    }
    count = end;
  }

  /** Call it when all pieces are read. The receives of earlier slices' sends go to {@code open}. */
  void find(Records records, OpenWitnesses open) {
    Arrays.fill(firstOf, 0, records.table.size(), PieceTable.ELSEWHERE);
    fromEarlier = 0;
    if (tooLate < 0) {
      open.leaveAnyUntold();
    }
    for (int at = count - 1; at >= 0; at--) {
      long hop = records.hops.hop(receives[at]);
      if (Hops.causeAt(hop) != PieceTable.ELSEWHERE) {
        noteHere(records, receives[at], hop);
      } else {
        fromEarlier += noteEarlier(records, receives[at], hop, open) ? 1 : 0;
      }
    }
  }

  private void noteHere(Records records, int receive, long hop) {
    if ((hop & Hops.RECEIVES_CAUSE) != 0) {
      firstOf[Hops.causeAt(hop)] = receive;
    }
    int step = withEffects == 0 ? PieceTable.ELSEWHERE : records.hops.stepOf(Hops.causeAt(hop));
    long ofStep = step == PieceTable.ELSEWHERE ? 0 : records.hops.hop(step);
    if (Hops.isEvent(ofStep)
        && records.hops.seemsOfKey(ofStep, Hops.markOf(keyOfActor(records, receive)))) {
      firstOf[step] = receive;
    }
  }

  private boolean noteEarlier(Records records, int receive, long hop, OpenWitnesses open) {
    long cause = records.cause(receive);
    boolean isRecent = records.mayFind(cause);
    if (records.table.isEarlier(cause) && (isRecent || Hops.wasOnItsWay(hop))) {
      long actor = records.hops.actor(receive);
      if ((hop & Hops.RECEIVES_CAUSE) != 0) {
        open.addReceive(cause, records.id(receive), actor);
      }
      if (withEffects != 0) {
        open.addEffect(cause, records.id(receive), actor, keyOfActor(records, receive));
      }
      return isRecent;
    } else if ((hop & Hops.RECEIVES_CAUSE) != 0) {
      open.leaveUntold(cause);
    }
    return false;
  }

  /** The key that consists of a record's actor's id, as a route would hash it. */
  private long keyOfActor(Records records, int position) {
    long hash = Keys.combine(0, records.idCode(position));
    BatchValues values = records.valuesOf(position);
    int id = records.idPlace(position);
    return values.whole(id, RecordValues.NOT_WHOLE) != RecordValues.NOT_WHOLE
        ? hash
        : SecretCodes.guard(hash, secret.combine(0, values.code(id, secret)));
  }

  /** Whether over a quarter of the messages came from earlier slices, as with hops of 25 ms. */
  boolean showSlowHops() {
    return 4L * fromEarlier > count && count >= RECEIVES_TO_TELL;
  }

  int firstOf(int event) {
    return firstOf[event];
  }
}
