package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * A set of records' ids in little room. It may hold more ids than it was given, and never fewer.
 */
public final class IdRanges {
  public static final IdRanges NONE = new IdRanges(new long[0]);
  public static final IdRanges ALL = new IdRanges(new long[] {Long.MIN_VALUE, Long.MAX_VALUE});

  private static final int RANGES_MAX = 64;

  /** The first and the last id of each range, in their order. */
  private final long[] bounds;

  private IdRanges(long[] bounds) {
    this.bounds = bounds;
  }

  /** The ranges are parted where the ids lie furthest apart. None may be negative. */
  public static IdRanges of(LongList some) {
    long[] ids = some.toLongArray();
    if (ids.length == 0) {
      return NONE;
    }
    Arrays.sort(ids);
    long[] gaps = new long[ids.length - 1];
    Arrays.setAll(gaps, at -> ids[at + 1] - ids[at]);
    Arrays.sort(gaps);
    long bridged = gaps.length < RANGES_MAX ? 0 : gaps[gaps.length - RANGES_MAX];
    LongArrayList bounds = LongArrayList.of(ids[0]);
    for (int at = 1; at < ids.length; at++) {
      if (ids[at] - ids[at - 1] > bridged) {
        bounds.add(ids[at - 1]);
        bounds.add(ids[at]);
      }
    }
    bounds.add(ids[ids.length - 1]);
    return new IdRanges(bounds.toLongArray());
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public boolean mayHave(long id) {
    int at = Arrays.binarySearch(bounds, id);
    return at >= 0 || (-at - 1) % 2 == 1;
  }

  public void write(ByteWriter out) {
    out.varint(bounds.length).words(bounds, 0, bounds.length);
  }

  public static IdRanges read(ByteReader in) {
    return new IdRanges(Messages.words(in));
  }
}
