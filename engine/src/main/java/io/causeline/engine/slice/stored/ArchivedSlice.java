package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.slice.answer.KeptSlice;
import io.causeline.engine.slice.link.PieceDirectory;
import io.causeline.engine.slice.link.PieceTable;
import io.causeline.engine.slice.link.RecordFinder;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.batch.FinishedBatch;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A slice in the {@link Archive}, in its {@link SliceLayout}. A question reads only the pieces that
 * it reaches, and throws {@link UncheckedIOException} if it cannot.
 *
 * <p>Up to release 0.5.0, the table's length was not flipped, no legend was left out, and an {@link
 * OldIndex} stood in the directory's place.
 */
final class ArchivedSlice {
  final KeptSlice slice;

  /** Null until a question has needed it. */
  @Nullable RecordFinder index;

  private final Content content;
  private final Stored stored;
  final boolean isOld;
  private final long indexAt;
  private final int indexBytes;

  /** Reads as {@link Archive#read} does. */
  interface Content {
    byte[] read(long offset, int length) throws IOException;
  }

  private final class StoredPiece implements Piece {
    private final BatchHeader header;
    private final long offset;
    private final int length;
    private final int legendAt;
    private final int legendBytes;
    private final long legendAddress;

    StoredPiece(ByteReader in, long offset) {
      int node = in.count();
      long firstSeq = in.varint();
      header =
          new BatchHeader(
              node, 0, false, false, false, firstSeq, in.count(), 0, 0, 0, 0, 0, 0, List.of());
      this.offset = offset;
      length = in.count();
      legendAt = isOld ? 0 : in.count();
      legendBytes = legendAt == 0 ? 0 : in.count();
      legendAddress = legendAt == 0 ? 0 : in.varint();
    }

    /** It says no more than which records the piece has. */
    @Override
    public BatchHeader header() {
      return header;
    }

    @Override
    public byte[] bytes() {
      byte[] rest = read(offset, length);
      return legendBytes == 0
          ? rest
          : FinishedBatch.withLegend(
              rest, legendAt, read(legendAddress - stored.address(), legendBytes));
    }
  }

  ArchivedSlice(Archive archive, Stored stored) {
    this(stored, (offset, length) -> archive.read(stored, offset, length));
  }

  ArchivedSlice(Stored stored, Content content) {
    this.content = content;
    this.stored = stored;
    int first = (int) new ByteReader(read(0, Long.BYTES)).int64();
    isOld = first >= 0;
    int tableBytes = isOld ? first : ~first;
    ByteReader in = new ByteReader(read(Long.BYTES, tableBytes));
    indexAt = (long) Long.BYTES + tableBytes;
    indexBytes = in.count() * (isOld ? Integer.BYTES : 1);
    List<Piece> pieces = new ArrayList<>();
    for (long offset = indexAt + indexBytes; in.remaining() > 0; ) {
      StoredPiece piece = new StoredPiece(in, offset);
      pieces.add(piece);
      offset += piece.length;
    }
    // The asker works out from the archives' holdings whether anything is missing.
    long number = stored.head().slice();
    var extent = new Extent(number, number, IntList.of(), 0, 0, new long[0]);
    slice = new KeptSlice(new Sealed(extent, pieces, List.of(), List.of(), 0));
  }

  /** For any but a spare copy. {@code indexer} is asked once for each piece that is searched. */
  RecordFinder finder(Function<Integer, RecordFinder> indexer) {
    PieceTable table = slice.table;
    PieceDirectory.Source source = (at, length) -> ByteBuffer.wrap(read(indexAt + at, length));
    if (isOld) {
      return new OldIndex(indexBytes / Integer.BYTES, table.size(), source);
    }
    int buckets = PieceDirectory.buckets(source);
    Map<Integer, RecordFinder> byPiece = new HashMap<>();
    return (key, positions) -> {
      for (int piece : PieceDirectory.find(key, table, buckets, source).stream().toArray()) {
        int before = positions.size();
        byPiece.computeIfAbsent(piece, indexer).find(key, positions);
        for (int at = before; at < positions.size(); at++) {
          positions.elements()[at] += table.starts[piece];
        }
      }
    };
  }

  private byte[] read(long offset, int length) {
    try {
      return content.read(offset, length);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}
