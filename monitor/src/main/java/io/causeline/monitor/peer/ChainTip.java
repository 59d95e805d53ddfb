package io.causeline.monitor.peer;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * How much a monitor has of a partition's chain: a whole checkpoint, and the changes after it. Two
 * chains with one id have the same bytes, as far as the shorter goes.
 *
 * @param id a later chain has a greater one
 * @param nextSlice where the last checkpoint carries on
 */
public record ChainTip(long id, int length, long nextSlice) {
  public static final ChainTip NONE = new ChainTip(0, 0, 0);
  public static final List<ChainTip> NONE_OF_ANY = Collections.nCopies(Keys.PARTITIONS, NONE);

  private static final Comparator<ChainTip> ORDER =
      Comparator.comparingLong(ChainTip::nextSlice)
          .thenComparingLong(ChainTip::id)
          .thenComparingInt(ChainTip::length);

  public boolean exists() {
    return length > 0;
  }

  public boolean isLaterThan(ChainTip other) {
    return ORDER.compare(this, other) > 0;
  }

  void write(ByteWriter out) {
    out.varint(length);
    if (exists()) {
      out.int64(id).varint(nextSlice);
    }
  }

  static ChainTip read(ByteReader in) {
    int length = in.count();
    return length == 0 ? NONE : new ChainTip(in.int64(), length, in.varint());
  }
}
