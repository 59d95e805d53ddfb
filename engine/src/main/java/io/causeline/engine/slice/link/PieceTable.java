package io.causeline.engine.slice.link;

import io.causeline.engine.pieces.Piece;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;

/** Gives each record of a slice's pieces a position, from 0. */
public final class PieceTable {
  /** The position of a record that is in none of the pieces. */
  public static final int ELSEWHERE = -1;

  /** A quiet node's pace says little, so this many records a slice are always allowed for. */
  private static final int FEW_RECORDS = 64;

  public final Piece[] pieces;

  /** The first position of each piece, and then the number of records. */
  public final int[] starts;

  private final long[] firstIds;

  /** An open-addressed table from a node to its first piece, which is stored plus one. */
  private final int[] byNode;

  /** For each block of positions, the piece of its first. */
  private final int[] pieceOfBlock;

  private final int blockBits;

  public PieceTable(List<Piece> byNodeAndNumber) {
    pieces =
        byNodeAndNumber.stream()
            .filter(piece -> piece.header().records() > 0)
            .toArray(Piece[]::new);
    starts = new int[pieces.length + 1];
    firstIds = new long[pieces.length + 1];
    byNode = new int[HashCommon.nextPowerOfTwo(4 * pieces.length + 1)];
    for (int piece = 0; piece < pieces.length; piece++) {
      BatchHeader header = pieces[piece].header();
      firstIds[piece] = Stamp.record(header.node(), header.firstSeq());
      starts[piece + 1] = Math.addExact(starts[piece], header.records());
      int slot = slotOf(header.node());
      byNode[slot] = byNode[slot] == 0 ? piece + 1 : byNode[slot];
    }
    blockBits = Integer.SIZE - Integer.numberOfLeadingZeros(size() / (4 * pieces.length + 1));
    pieceOfBlock = new int[(size() >>> blockBits) + 1];
    for (int piece = 0; piece < pieces.length; piece++) {
      int last = (starts[piece + 1] - 1) >> blockBits;
      Arrays.fill(pieceOfBlock, ((starts[piece] - 1) >> blockBits) + 1, last + 1, piece);
    }
  }

  public int size() {
    return starts[pieces.length];
  }

  public int position(long id) {
    int node = Stamp.node(id);
    for (int piece = byNode[slotOf(node)] - 1;
        piece >= 0 && Stamp.node(firstIds[piece]) == node;
        piece++) {
      long offset = id - firstIds[piece];
      if (offset < starts[piece + 1] - starts[piece]) {
        return offset < 0 ? ELSEWHERE : starts[piece] + (int) offset;
      }
    }
    return ELSEWHERE;
  }

  /** Whether a record that is in none of the pieces may be in an earlier slice. */
  boolean isEarlier(long id) {
    int piece = byNode[slotOf(Stamp.node(id))] - 1;
    return piece < 0 || id < firstIds[piece];
  }

  /** Whether a record of an earlier slice may be in the last few, at its node's present pace. */
  boolean seemsWithin(long id, int slices) {
    int piece = byNode[slotOf(Stamp.node(id))] - 1;
    return piece < 0
        || firstIds[piece] - id
            <= (starts[piece + 1] - starts[piece] + FEW_RECORDS) * (long) slices;
  }

  /** Whether it {@link #seemsWithin} the usual reach, and its node has so many records here. */
  boolean seemsRecentAmongMany(long id, int many) {
    int piece = byNode[slotOf(Stamp.node(id))] - 1;
    int count = piece < 0 ? 0 : starts[piece + 1] - starts[piece];
    return count >= many && firstIds[piece] - id <= (long) count * OpenWitnesses.USUAL_REACH;
  }

  long id(int position) {
    return id(pieceOf(position), position);
  }

  long id(int piece, int position) {
    return firstIds[piece] + position - starts[piece];
  }

  public int pieceOf(int position) {
    int piece = pieceOfBlock[position >>> blockBits];
    piece += (starts[piece + 1] - 1 - position) >>> 31;
    while (starts[piece + 1] <= position) {
      piece++;
    }
    return piece;
  }

  private int slotOf(int node) {
    int slot = node & byNode.length - 1;
    while (byNode[slot] != 0 && Stamp.node(firstIds[byNode[slot] - 1]) != node) {
      slot = slot + 1 & byNode.length - 1;
    }
    return slot;
  }
}
