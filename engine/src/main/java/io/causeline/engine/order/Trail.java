package io.causeline.engine.order;

import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * How far the records that follow an old event are known. The records are in its excerpt.
 *
 * @param through the time up to which they have been followed; 0 if they no longer are
 * @param unheard at first the event reached none of its own actors, which decides its allowance
 * @param whole the slices gave all that follow, but for those that follow only a loose end. Whether
 *     the slices lacked any is for the coverage to say
 * @param looseEnds records that are after the event, and were not followed further
 * @param handOffs pairs of an entity's stop and its next start
 */
public record Trail(
    long through, boolean unheard, boolean whole, LongArrayList looseEnds, LongArrayList handOffs) {
  public static final Trail NONE =
      new Trail(0, false, false, LongArrayList.of(), LongArrayList.of());

  /** The trail of an event that is yet to be followed. */
  public static Trail beginningAt(long clock, boolean unheard) {
    return new Trail(clock, unheard, true, LongArrayList.of(), LongArrayList.of());
  }

  /** {@link #through} is the first word, so that it can be read by itself. */
  public void write(ByteWriter out) {
    out.words(new long[] {through}, 0, 1).int8(unheard ? 1 : 0).int8(whole ? 1 : 0);
    out.varint(looseEnds.size()).words(looseEnds.elements(), 0, looseEnds.size());
    out.varint(handOffs.size()).words(handOffs.elements(), 0, handOffs.size());
  }

  public static Trail read(ByteReader in) {
    long[] through = new long[1];
    in.words(through, 0, 1);
    return new Trail(
        through[0],
        in.int8() != 0,
        in.int8() != 0,
        LongArrayList.wrap(Messages.words(in)),
        LongArrayList.wrap(Messages.words(in)));
  }
}
