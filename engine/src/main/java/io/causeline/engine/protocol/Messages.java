package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;

/** A message is a series of parts. Each is its {@link Part}, and then what that names. */
public final class Messages {
  /** The parts of a message. */
  public enum Part {
    /** To a slice's owner: a {@link Request}. */
    REQUEST,
    /** To a slice's owner: a purpose, and the slice before which nothing is wanted for it. */
    WITHDRAWAL,
    /** To either owner: a {@link Question}. A slice's owner is then told whose share it takes. */
    QUESTION,
    /**
     * To a slice's owner: a {@link Question} for its archive, whether it is for the spare copies,
     * and if so the {@link Holdings} that have been searched.
     */
    QUESTION_OF_ARCHIVE,
    /** From a slice's owner to its other holders: what they need to archive it too. */
    FOR_ARCHIVE,
    /** From one archive to another, alone in its message. */
    ARCHIVE_REPAIR,
    /** From one slice's owner to another: a code, a slice, and the witnesses or falls in it. */
    WITNESSES_WANTED,
    /** The reply to that: the code and a blob, which is empty if it asks for more time. */
    WITNESSES,
    /** To a slice's owner: {@link WitnessHints}. */
    WITNESS_HINTS,
    /** To a key's owner: a {@link Reply}. */
    REPLY,
    /** To either owner: an {@link Extent}. */
    EXTENT,
    /**
     * To a key's owner, alone in its message: a purpose, an {@link Outline}, a {@link Renumbering}
     * as a blob, the error within which no clock falls, the partitions as bits, the {@link
     * IdRanges} of the sends whose receives are not told, and for each partition three arrays of
     * words, each after a word with its length: each first receive of an earlier slice's send, as
     * its key, the send, its record and its actor; each key with a {@link Cell}, and each start or
     * stop of an entity as its actor, record and tick.
     */
    CELLS,
    /** From one key's owner to another: a list of the {@link Span}s whose states it lacks. */
    STATES_WANTED,
    /** The reply to that: a list of {@link Fingerprints}, which is empty if it has none of them. */
    STATES,
    /** To one that was lent states: the {@link Fingerprints} that a late pass has since added. */
    STATES_ADDED,
    /**
     * From one key's owner to all: as bits, its partitions in which a verdict waits for an outcome.
     */
    HELD_BACK,
    /** From one key's owner to all: the earliest slice that its late passes have yet to take. */
    LATE_AT,
    /** To a key's owner: a slice that it has asked for again, and that still waits for a node. */
    UNSEALED,
    /** To a key's owner that has asked for an earlier one: the first slice that a log still has. */
    LOG_START
  }

  private static final Part[] PARTS = Part.values();

  private Messages() {}

  public static ByteWriter begin(ByteWriter out, Part part) {
    return out.int8(part.ordinal());
  }

  public static Part next(ByteReader in) {
    return in.oneOf(PARTS);
  }

  /** Reads a count and so many words. */
  public static long[] words(ByteReader in) {
    int count = in.count();
    if (count > in.remaining() / Long.BYTES) {
      throw new WireException("input ends too early");
    }
    long[] words = new long[count];
    in.words(words, 0, count);
    return words;
  }

  public static void writeNodes(ByteWriter out, IntCollection nodes) {
    out.varint(nodes.size());
    nodes.forEach((int node) -> out.varint(node));
  }

  public static IntList nodes(ByteReader in) {
    int count = in.count();
    IntList nodes = count == 0 ? IntList.of() : new IntArrayList();
    for (int left = count; left > 0; left--) {
      nodes.add(in.count());
    }
    return nodes;
  }
}
