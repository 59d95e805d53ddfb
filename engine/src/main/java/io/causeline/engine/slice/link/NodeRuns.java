package io.causeline.engine.slice.link;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;

/**
 * Gives what {@link PieceTable#position} gives, with no branch where a node has a slot to itself
 * and its records are one run. Only a linker has one, since a slice's table is kept for minutes.
 */
final class NodeRuns {
  private static final long ASK_THE_TABLE = -1;

  private PieceTable table = new PieceTable(List.of());

  /** Two words for each slot: the run's first id, and its first position above its length. */
  private long[] runs = new long[0];

  void reset(PieceTable pieces) {
    table = pieces;
    int words = 2 * HashCommon.nextPowerOfTwo(2 * table.pieces.length + 1);
    runs = runs.length == words ? runs : new long[words];
    Arrays.fill(runs, 0);
    for (int piece = 0; piece < table.pieces.length; piece++) {
      int start = table.starts[piece];
      int length = table.starts[piece + 1] - start;
      long first = table.id(piece, start);
      int at = slotOf(first);
      if (runs[at + 1] == 0) {
        runs[at] = first;
        runs[at + 1] = (long) start << Integer.SIZE | length;
      } else {
        boolean goesOn = runs[at + 1] != ASK_THE_TABLE && runs[at] + (int) runs[at + 1] == first;
        runs[at + 1] = goesOn ? runs[at + 1] + length : ASK_THE_TABLE;
      }
    }
  }

  int position(long id) {
    int at = slotOf(id);
    long run = runs[at + 1];
    if (run == ASK_THE_TABLE) {
      return Stamp.isRecord(id) ? table.position(id) : PieceTable.ELSEWHERE;
    }
    long offset = id - runs[at];
    long outside = (offset | (int) run - 1 - offset) >> 63;
    return (int) (((run >>> Integer.SIZE) + offset) | outside);
  }

  private int slotOf(long id) {
    return (2 * Stamp.node(id)) & (runs.length - 1);
  }
}
