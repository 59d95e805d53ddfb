package io.causeline.engine.slice.link;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * Says which pieces of an archived slice may have records under a key. Those pieces must be decoded
 * anyway, and are indexed then. So it takes a quarter of the room of a {@link RecordIndex}.
 *
 * <pre>
 * int      how many buckets there are
 * ints     where each bucket's entries begin, and where the last ends
 * chars    entries: a few bits of a key's hash, above the number of a group of pieces
 * </pre>
 *
 * A group is one piece, unless there are very many. A record's own node is always searched for its
 * id, so that needs no entry.
 */
public final class PieceDirectory {
  /** Reads a part of what {@link #of} made. */
  public interface Source {
    ByteBuffer read(long offset, int length);
  }

  private static final int GROUP_BITS_MAX = 11;

  /** About one search in so many reads a group for nothing. */
  private static final int FALSE_ONE_IN = 8;

  private static final int BUCKET_MAX = 64;

  private PieceDirectory() {}

  /** Takes pairs of a key and a position, which come piece by piece. It overwrites the keys. */
  static byte[] of(PieceTable table, long[] keys, int[] positions, int count) {
    int shift = groupShift(table);
    int groupMask = groupMask(table);
    int kept = 0;
    for (int at = 0; at < count; ) {
      int piece = table.pieceOf(positions[at]);
      int node = table.pieces[piece].header().node();
      int start = table.starts[piece];
      int end = table.starts[piece + 1];
      for (; at < count && positions[at] >= start && positions[at] < end; at++) {
        long key = keys[at];
        keys[kept] = HashCommon.murmurHash3(key) & ~groupMask | piece >>> shift;
        kept += -(Stamp.node(key) ^ node) >>> 31;
      }
    }
    int tags = (1 << Character.SIZE) / (groupMask + 1);
    return inBuckets(keys, kept, kept / Math.min(BUCKET_MAX, tags / FALSE_ONE_IN) + 1);
  }

  private static byte[] inBuckets(long[] hashes, int count, int buckets) {
    int[] starts = new int[buckets + 1];
    for (int at = 0; at < count; at++) {
      starts[bucketOf(hashes[at], buckets)]++;
    }
    for (int bucket = 1; bucket <= buckets; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    char[] entries = new char[count];
    for (int at = 0; at < count; at++) {
      entries[--starts[bucketOf(hashes[at], buckets)]] = (char) hashes[at];
    }
    ByteBuffer out = ByteBuffer.allocate(entriesAt(buckets) + Character.BYTES * count);
    out.asIntBuffer().put(buckets).put(starts);
    out.position(entriesAt(buckets)).asCharBuffer().put(entries);
    return out.array();
  }

  public static BitSet find(long key, PieceTable table, int buckets, Source stored) {
    BitSet pieces = new BitSet();
    long hash = HashCommon.murmurHash3(key);
    ByteBuffer bounds = stored.read(Integer.BYTES * (1L + bucketOf(hash, buckets)), Long.BYTES);
    int first = bounds.getInt();
    ByteBuffer entries =
        stored.read(
            entriesAt(buckets) + (long) Character.BYTES * first,
            Character.BYTES * (bounds.getInt() - first));
    int shift = groupShift(table);
    int groupMask = groupMask(table);
    while (entries.hasRemaining()) {
      int entry = entries.getChar();
      if (((entry ^ (char) hash) & ~groupMask) == 0) {
        int from = (entry & groupMask) << shift;
        pieces.set(from, Math.min(table.pieces.length, from + (1 << shift)));
      }
    }
    for (int piece = 0; piece < table.pieces.length; piece++) {
      if (Stamp.node(table.id(piece, table.starts[piece])) == Stamp.node(key)) {
        pieces.set(piece);
      }
    }
    return pieces;
  }

  public static int buckets(Source stored) {
    return stored.read(0, Integer.BYTES).getInt();
  }

  private static int entriesAt(int buckets) {
    return Integer.BYTES * (buckets + 2);
  }

  private static int bucketOf(long hash, int buckets) {
    return (int) ((hash >>> Integer.SIZE) * buckets >>> Integer.SIZE);
  }

  private static int pieceBits(PieceTable table) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(table.pieces.length);
  }

  private static int groupShift(PieceTable table) {
    return Math.max(0, pieceBits(table) - GROUP_BITS_MAX);
  }

  private static int groupMask(PieceTable table) {
    return (1 << pieceBits(table) - groupShift(table)) - 1;
  }
}
