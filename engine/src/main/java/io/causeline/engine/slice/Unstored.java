package io.causeline.engine.slice;

import io.causeline.engine.archive.Postings;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that an archive stores of a slice but its pieces, which each of its holders already has.
 *
 * @param runs as its extent has them: for each piece its first record, and how many it has
 * @param index the entries of its {@link RecordIndex}. A spare copy has none
 * @param postings its keys, as the archive lists them
 */
record Unstored(Stored.Head head, long[] runs, int[] index, long[] postings) {

  long heapBytes() {
    return (long) Long.BYTES * (runs.length + postings.length)
        + (long) Integer.BYTES * index.length;
  }

  /**
   * Its spare copy, for the other holders. The index would be most of it, and can be made again.
   */
  byte[] message() {
    ByteWriter out =
        Messages.begin(
            new ByteWriter(Long.BYTES * runs.length + Integer.BYTES * postings.length + 256),
            Messages.Part.FOR_ARCHIVE);
    new Stored.Head(head.slice(), head.lastSlice(), head.latestEarlier(), head.lacking(), true)
        .write(out);
    Postings.write(postings, out.varint(runs.length).words(runs, 0, runs.length));
    return out.toArray();
  }

  static Unstored read(ByteReader in) {
    return new Unstored(Stored.Head.read(in), Messages.words(in), new int[0], Postings.read(in));
  }

  /** The pieces that it was linked from. Null if some are not here. */
  @Nullable List<Piece> piecesIn(PieceIndex held) {
    List<Piece> pieces = new ArrayList<>();
    for (Piece piece : runs.length == 0 ? List.<Piece>of() : held.of(head.slice())) {
      BatchHeader header = piece.header();
      int at = 2 * pieces.size();
      if (at < runs.length
          && runs[at] == Stamp.record(header.node(), header.firstSeq())
          && runs[at + 1] == header.records()) {
        pieces.add(piece);
      }
    }
    return 2 * pieces.size() == runs.length ? pieces : null;
  }
}
