package io.causeline.engine.slice;

import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Request;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sealed slice that this monitor answers for. Its pieces are on disk. What was made from them
 * stays in memory for as long as it is worth its room, and can be made again.
 */
final class KeptSlice {
  final Sealed sealed;
  final PieceTable table;
  boolean whole;

  /** A piece that a question has found to be gone from this monitor. Another may have it. */
  @Nullable Piece lostPiece;

  boolean beingLinked;
  boolean counted;

  /** Linking is not tried again before this time. */
  long notBefore;

  long sealedAt;
  long usedAt;
  @Nullable RecordIndex index;

  /** All records, while the slice is new. */
  @Nullable Records records;

  /** Single pieces, decoded for questions. */
  final Int2ObjectMap<Records> decodedPieces = new Int2ObjectOpenHashMap<>();

  byte @Nullable [] outline;
  byte[][] cells = new byte[0][];
  long cellBytes;
  long linkedAt;

  KeptSlice(Sealed sealed) {
    this.sealed = sealed;
    table = new PieceTable(sealed.pieces());
    whole = sealed.extent().whole();
  }

  long number() {
    return sealed.extent().slice();
  }

  void take(Linked linked, long now) {
    whole = linked.whole();
    index = linked.index();
    records = linked.records();
    outline = linked.outline();
    cells = linked.cells();
    cellBytes = linked.cellBytes();
    linkedAt = now;
  }

  void dropCells() {
    outline = null;
    cells = new byte[0][];
    cellBytes = 0;
  }

  /** Returns null if the cells have been dropped. */
  byte @Nullable [] cellsMessage(Request request) {
    if (outline == null) {
      return null;
    }
    int[] wanted =
        IntStream.range(0, cells.length)
            .filter(at -> (request.partitions() & 1L << at) != 0)
            .toArray();
    ByteWriter out =
        new ByteWriter(
            outline.length + 16 + IntStream.of(wanted).map(at -> cells[at].length + 16).sum());
    Messages.begin(out, Messages.Part.CELLS).int8(request.purpose().ordinal());
    out.raw(outline, 0, outline.length).int64(request.partitions());
    for (int partition : wanted) {
      out.blob(cells[partition]);
    }
    return out.toArray();
  }
}
