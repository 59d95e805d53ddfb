package io.causeline.engine.slice;

import io.causeline.engine.protocol.Cell;
import java.util.Arrays;

/** Finds the first receives of a slice's events. One thread uses it. */
final class Receivers {
  private int[] receives = new int[0];
  private int count;

  /** By an event's position: that of its first receive, or {@link PieceTable#ELSEWHERE}. */
  private int[] firstOf = new int[0];

  /**
   * A send is sought only a few slices back, so this keeps to {@link Cell#FIRST_RECEIVE_WITHIN}.
   */
  private long latest;

  void beginSlice(int records, long sliceEnd) {
    if (firstOf.length < records) {
      firstOf = new int[records + records / 8];
      receives = new int[firstOf.length];
    }
    count = 0;
    latest = sliceEnd + Cell.FIRST_RECEIVE_WITHIN / 2;
  }

  /**
   * Both conditions are 0 or 1.
   *
   * @param isReceive whether it receives a message in its actor's own order, and is not tentative
   * @param receivesCause as {@link Hops#RECEIVES_CAUSE}
   */
  void addIf(int isReceive, int receivesCause, Records records, int position) {
    receives[count] = position;
    count += isReceive & receivesCause & (int) (~(latest - records.clock(position)) >>> 63);
  }

  /** Call it when all pieces are read. The receives of earlier slices' sends go to {@code open}. */
  void find(Records records, OpenWitnesses open) {
    Arrays.fill(firstOf, 0, records.table.size(), PieceTable.ELSEWHERE);
    for (int at = count - 1; at >= 0; at--) {
      int receive = receives[at];
      int send = Hops.causeAt(records.hops.hop(receive));
      if (send != PieceTable.ELSEWHERE) {
        firstOf[send] = receive;
      } else {
        long cause = records.cause(receive);
        if (records.table.isEarlier(cause) && WitnessExchange.mayFind(records.table, cause)) {
          open.addReceive(cause, records.id(receive), records.hops.actor(receive));
        }
      }
    }
  }

  int firstOf(int event) {
    return firstOf[event];
  }
}
