package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Asks for records of some slices.
 *
 * @param slices for an archive, only the first and the last
 * @param from and {@code to} are the clocks beyond which no link is followed
 * @param limit about how many records each slice may return
 */
public record Question(
    Kind kind, Walk walk, long[] slices, long[] subjects, long from, long to, int limit) {

  /** What is asked about the subjects. */
  public enum Kind {
    /** These records, and those that lead to them in their slice. */
    PAST,
    /** What follows these records. Each is paired with the last slice that was asked about it. */
    FUTURE,
    /** The records that have these among their {@link Vertex#keys}. */
    INCARNATIONS,
    /** The earliest steps of the actors with this address. */
    STEPS,
    /**
     * Put to a partition's owner: whether an entity, now on a node, may have lived twice at once.
     */
    OVERLAP;

    public boolean isForKeyOwner() {
      return this == OVERLAP;
    }
  }

  /** In an {@link Kind#OVERLAP}, in place of the entity's record: the asker has seen its start. */
  public static final long SEEN_START = 0;

  private static final Kind[] KINDS = Kind.values();
  private static final Walk[] WALKS = Walk.values();

  public Question about(long[] someSlices) {
    return new Question(kind, walk, someSlices, subjects, from, to, limit);
  }

  public Question of(LongList someSubjects) {
    return new Question(kind, walk, slices, someSubjects.toLongArray(), from, to, limit);
  }

  public void write(ByteWriter out) {
    out.int8(kind.ordinal()).int8(walk.ordinal()).varint(slices.length);
    long previous = 0;
    for (long slice : slices) {
      out.signed(slice - previous);
      previous = slice;
    }
    out.varint(subjects.length).words(subjects, 0, subjects.length);
    out.signed(from).signed(to - from).varint(limit);
  }

  public static Question read(ByteReader in) {
    Kind kind = in.oneOf(KINDS);
    Walk walk = in.oneOf(WALKS);
    long[] slices = new long[Math.min(in.count(), in.remaining())];
    for (int at = 0; at < slices.length; at++) {
      slices[at] = in.signed() + (at == 0 ? 0 : slices[at - 1]);
    }
    long[] subjects = Messages.words(in);
    long from = in.signed();
    return new Question(kind, walk, slices, subjects, from, from + in.signed(), in.count());
  }
}
