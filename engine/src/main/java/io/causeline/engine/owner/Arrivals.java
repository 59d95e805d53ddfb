package io.causeline.engine.owner;

import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Request;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Tells a monitor that is behind how large the present's slices are. None is linked for that. */
final class Arrivals {
  static final long UNKNOWN = Long.MAX_VALUE;

  private static final long ASKS_EVERY = Timing.QUICK_RETRY;
  private static final int SAMPLES = 4;
  private static final int UNANSWERED_MAX = 32;

  private final Letters toSlices;
  private final LongArrayList asked = new LongArrayList();
  private final LongArrayList sizes = new LongArrayList();
  private long askedAt;
  private long perSlice = UNKNOWN;

  Arrivals(Letters toSlices) {
    this.toSlices = toSlices;
  }

  /** Its records, and one more for each slice, since an empty one takes time too. */
  static long workIn(Extent extent) {
    long work = extent.lastSlice() - extent.slice() + 1;
    for (int at = 1; at < extent.runs().length; at += 2) {
      work += extent.runs()[at];
    }
    return work;
  }

  void review(long lag, Situation situation) {
    if (lag < Timing.OVERLOADED / 2) {
      sizes.clear();
      perSlice = UNKNOWN;
    } else if (situation.now() - askedAt >= ASKS_EVERY) {
      askedAt = situation.now();
      long slice = Slices.of(situation.rosterTime() - ASKS_EVERY);
      keep(asked, slice, UNANSWERED_MAX);
      new Request(Request.Purpose.FINDING_RECORDS, slice, 0)
          .write(toSlices.begin(situation.owners().ofSlice(slice), Messages.Part.REQUEST));
    }
  }

  /** Returns whether it had asked for this extent. */
  boolean take(Extent extent) {
    boolean own = asked.rem(extent.slice());
    if (own) {
      keep(sizes, workIn(extent) / (extent.lastSlice() - extent.slice() + 1), SAMPLES);
      perSlice = sizes.longStream().sum() / sizes.size();
    }
    return own;
  }

  /** The recent slices' mean {@link #workIn}, or {@link #UNKNOWN}. */
  long perSlice() {
    return perSlice;
  }

  private static void keep(LongArrayList latest, long value, int most) {
    latest.add(value);
    latest.removeElements(0, Math.max(0, latest.size() - most));
  }
}
