package io.causeline.engine.slice.link;

import io.causeline.engine.archive.SliceKeys;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.pieces.Sealer;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that an archive stores of a slice but its pieces, which each of its holders already has.
 *
 * @param runs for each piece that is stored, its first record and how many it has
 * @param directory its {@link PieceDirectory}. A spare copy has none
 */
public record Unstored(Stored.Head head, long[] runs, byte[] directory, SliceKeys keys) {
  /** Records are listed in runs of this many, by which a record's own slice is found. */
  private static final int RUN_RECORDS = 64;

  /** So many records share a {@link #keyOfFollowers}. */
  static final int FOLLOWED_RUN_RECORDS = 256;

  static Unstored of(Sealed sealed, IntList lacking, PieceTable table, IndexKeys index) {
    Extent extent = sealed.extent();
    var head =
        new Stored.Head(extent.slice(), extent.lastSlice(), extent.latestEarlier(), lacking, false);
    return of(head, runsOf(sealed), table, index);
  }

  /** A piece with no record is kept only if its node says something that a trial must hear. */
  private static long[] runsOf(Sealed sealed) {
    IntSet speaking = new IntOpenHashSet();
    for (Piece piece : sealed.pieces()) {
      BatchHeader whole = piece.header().records() == 0 ? piece.wholeHeader() : null;
      if (whole != null
          && (!whole.notices().isEmpty() || whole.last() || Sealer.isMisdated(whole))) {
        speaking.add(whole.node());
      }
    }
    LongArrayList runs = new LongArrayList();
    for (Piece piece : sealed.pieces()) {
      BatchHeader header = piece.header();
      if (header.records() > 0 || speaking.contains(header.node())) {
        runs.add(Stamp.record(header.node(), header.firstSeq()));
        runs.add(header.records());
      }
    }
    return runs.toLongArray();
  }

  /** Takes a slice that has just been read, and uses up its keys. */
  public static Unstored of(Stored.Head head, long[] runs, PieceTable table, IndexKeys index) {
    LongArrayList keys = index.far();
    for (int piece = 0; piece < table.pieces.length; piece++) {
      long last = table.id(piece, table.starts[piece + 1] - 1);
      for (long id = table.id(piece, table.starts[piece]) & -RUN_RECORDS;
          id <= last;
          id += RUN_RECORDS) {
        keys.add(keyOfHolder(id));
      }
    }
    byte[] directory = head.spare() ? new byte[0] : index.toDirectory(table);
    return new Unstored(head, runs, directory, SliceKeys.of(keys.elements(), keys.size()));
  }

  /** A key of the slice that holds a record. A record's id is positive, so it is no such key. */
  public static long keyOfHolder(long record) {
    return ~(record & -RUN_RECORDS);
  }

  /**
   * A key of the slices that may follow a busy node's record within about a second. With slow hops
   * that is nearly every message, and a key for each would be most of an archive's work. A later
   * follower's slice has the record's own id for a key, as have all that release 0.7.0 stored.
   */
  public static long keyOfFollowers(long record) {
    return ~(record & -FOLLOWED_RUN_RECORDS) - 1;
  }

  public long records() {
    long records = 0;
    for (int at = 1; at < runs.length; at += 2) {
      records += runs[at];
    }
    return records;
  }

  public long heapBytes() {
    return (long) Long.BYTES * runs.length + directory.length + keys.pages().length;
  }

  /**
   * Its spare copy, for the other holders. It has no directory, and is indexed whole if it is ever
   * searched.
   */
  public byte[] message() {
    ByteWriter out =
        Messages.begin(
            new ByteWriter(Long.BYTES * runs.length + keys.pages().length + 256),
            Messages.Part.FOR_ARCHIVE);
    new Stored.Head(head.slice(), head.lastSlice(), head.latestEarlier(), head.lacking(), true)
        .write(out);
    keys.write(out.varint(runs.length).words(runs, 0, runs.length));
    return out.toArray();
  }

  public static Unstored read(ByteReader in) {
    return new Unstored(Stored.Head.read(in), Messages.words(in), new byte[0], SliceKeys.read(in));
  }

  /** Null if the monitor no longer has all the pieces. */
  public @Nullable List<byte[]> batchesIn(PieceIndex held) {
    List<Piece> pieces = piecesIn(held);
    return pieces == null ? null : bytesOf(pieces);
  }

  /** Null if one cannot be read. */
  public static @Nullable List<byte[]> bytesOf(List<Piece> pieces) {
    List<byte[]> batches = pieces.stream().map(Piece::bytes).filter(Objects::nonNull).toList();
    return batches.size() == pieces.size() ? batches : null;
  }

  /** The pieces that it was linked from. Null if some are not here. */
  public @Nullable List<Piece> piecesIn(PieceIndex held) {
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
