package io.causeline.engine.slice;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.Postings;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.protocol.Extent;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A slice in the {@link Archive}: the length of a table, that table of its pieces, its {@link
 * RecordIndex} and the pieces. A question reads only the entries and pieces that it reaches, and
 * throws {@link UncheckedIOException} if it cannot.
 */
final class ArchivedSlice implements RecordFinder {
  /** Records are listed in runs of this many, by which a record's own slice is found. */
  private static final int RUN_RECORDS = 64;

  private static final int ENTRIES_READ_AT_ONCE = 64;

  final KeptSlice slice;
  private final Archive archive;
  private final Stored stored;
  private final long indexAt;
  private final int indexEntries;
  private IntBuffer window = IntBuffer.allocate(0);
  private int windowFrom;

  /** Of a spare copy, once it has been made again. */
  @Nullable RecordIndex index;

  private final class StoredPiece implements Piece {
    private final BatchHeader header;
    private final long offset;
    private final int length;

    StoredPiece(ByteReader in, long offset) {
      int node = in.count();
      long firstSeq = in.varint();
      header =
          new BatchHeader(
              node, 0, false, false, false, firstSeq, in.count(), 0, 0, 0, 0, 0, 0, List.of());
      this.offset = offset;
      length = in.count();
    }

    /** It says no more than which records the piece has. */
    @Override
    public BatchHeader header() {
      return header;
    }

    @Override
    public byte[] bytes() {
      return read(offset, length);
    }
  }

  ArchivedSlice(Archive archive, Stored stored) {
    this.archive = archive;
    this.stored = stored;
    int tableBytes = (int) new ByteReader(read(0, Long.BYTES)).int64();
    ByteReader in = new ByteReader(read(Long.BYTES, tableBytes));
    indexAt = (long) Long.BYTES + tableBytes;
    indexEntries = in.count();
    List<Piece> pieces = new ArrayList<>();
    for (long offset = indexAt + (long) Integer.BYTES * indexEntries; in.remaining() > 0; ) {
      StoredPiece piece = new StoredPiece(in, offset);
      pieces.add(piece);
      offset += piece.length;
    }
    // The asker works out from the archives' holdings whether anything is missing.
    long number = stored.head().slice();
    var extent = new Extent(number, number, IntList.of(), 0, 0, new long[0]);
    slice = new KeptSlice(new Sealed(extent, pieces, List.of(), List.of(), 0));
  }

  /** Null if the monitor no longer has all the pieces. */
  static @Nullable List<byte[]> content(List<Piece> pieces, int[] index) {
    ByteWriter list = new ByteWriter().varint(index.length);
    List<byte[]> content = new ArrayList<>();
    for (Piece piece : pieces) {
      byte[] batch = piece.bytes();
      if (batch == null) {
        return null;
      }
      BatchHeader header = piece.header();
      list.varint(header.node()).varint(header.firstSeq()).varint(header.records());
      list.varint(batch.length);
      content.add(batch);
    }
    content.add(0, new byte[Integer.BYTES * index.length]);
    ints(content.get(0)).put(index);
    content.add(0, new ByteWriter().int64(list.size()).raw(list).toArray());
    return content;
  }

  /**
   * What the archives need of a slice that has been linked.
   *
   * @param keys the records of other slices that it follows, and the entities that start or stop in
   *     it. The list is overwritten
   */
  static Unstored describe(
      Extent extent, IntList lacking, PieceTable table, RecordIndex index, LongArrayList keys) {
    for (int piece = 0; piece < table.pieces.length; piece++) {
      long last = table.id(piece, table.starts[piece + 1] - 1);
      for (long id = table.id(piece, table.starts[piece]) & -RUN_RECORDS;
          id <= last;
          id += RUN_RECORDS) {
        keys.add(keyOfHolder(id));
      }
    }
    var head =
        new Stored.Head(extent.slice(), extent.lastSlice(), extent.latestEarlier(), lacking, false);
    return new Unstored(
        head, extent.runs(), index.entries(), Postings.ofSlice(keys.elements(), keys.size()));
  }

  /** A key of the slice that holds a record. A record's id is positive, so it is no such key. */
  static long keyOfHolder(long record) {
    return ~(record & -RUN_RECORDS);
  }

  @Override
  public void find(long key, IntArrayList positions) {
    RecordIndex.find(key, indexEntries, slice.table.size(), this::entry, positions);
  }

  private int entry(int slot) {
    if (slot < windowFrom || slot >= windowFrom + window.limit()) {
      int count = Math.min(ENTRIES_READ_AT_ONCE, indexEntries - slot);
      window = ints(read(indexAt + (long) Integer.BYTES * slot, Integer.BYTES * count));
      windowFrom = slot;
    }
    return window.get(slot - windowFrom);
  }

  private static IntBuffer ints(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  }

  private byte[] read(long offset, int length) {
    try {
      return archive.read(stored, offset, length);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}
