package io.causeline.engine.pieces;

import io.causeline.engine.host.Timing;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One slice's pieces, in the order of node and number. */
final class SlicePieces {
  private final List<Piece> pieces = new ArrayList<>();
  private long[] keys = new long[4];

  /** A piece that states more than {@link Timing#CLOCK_ERROR_MAX} is lost, and does not count. */
  int clockError;

  boolean has(BatchHeader header) {
    return find(header) >= 0;
  }

  void put(Piece piece) {
    int error = piece.header().clockErrorMicros();
    clockError = error <= Timing.CLOCK_ERROR_MAX ? Math.max(clockError, error) : clockError;
    int found = find(piece.header());
    if (found >= 0) {
      pieces.set(found, piece);
      return;
    }
    int at = -found - 1;
    keys = size() < keys.length ? keys : Arrays.copyOf(keys, size() * 3 / 2);
    System.arraycopy(keys, at, keys, at + 1, size() - at);
    keys[at] = key(piece.header());
    pieces.add(at, piece);
  }

  void remove(BatchHeader header) {
    int at = find(header);
    if (at >= 0) {
      pieces.remove(at);
      System.arraycopy(keys, at + 1, keys, at, size() - at);
    }
  }

  int size() {
    return pieces.size();
  }

  List<Piece> copy() {
    return new ArrayList<>(pieces);
  }

  private int find(BatchHeader header) {
    return Arrays.binarySearch(keys, 0, size(), key(header));
  }

  private static long key(BatchHeader header) {
    return Stamp.record(header.node(), header.number());
  }
}
