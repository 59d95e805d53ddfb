package io.causeline.engine.protocol;

import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;

/**
 * What an {@link Outline} says of a crossing's write, in three words. A cell whose causes begin at
 * a read has that read's {@linkplain #code code} for its parent, so the two prove an order
 * together.
 *
 * <pre>
 * key             leads back to
 * a code          a Kafka write        LOOK_UP
 * a code          a {@code persists}   EVENT
 * a Kafka write   a code               LOOK_UP
 * a Kafka write   an actor's record    that actor
 * </pre>
 */
public final class WriteWitness {
  public static final int WORDS = 3;

  /** In place of an actor: the second word is another key. */
  public static final long LOOK_UP = 0;

  /** In place of an actor: only that very event is known to come before the reads. */
  public static final long EVENT = 1;

  /** The key of a write that has no proof, and so may have any code. */
  public static final long ANY_CODE = 0;

  private WriteWitness() {}

  /**
   * A position and its proof, in the form of a record of no node. 0 if either is unknown. If only
   * one end knows its producer or its topic's id, their codes differ, and a search links them.
   */
  public static long code(CrossingRecord crossing) {
    long origin = crossing.producer() + crossing.topicId();
    long proofs = origin == 0 ? crossing.proof : Keys.combine(crossing.proof, origin);
    return crossing.position == 0 || crossing.proof == 0
        ? ANY_CODE
        : Stamp.seq(Keys.combine(crossing.position, proofs) + crossing.transport.ordinal());
  }

  public static boolean isCode(long word) {
    return Stamp.isRecord(word) && Stamp.node(word) == 0;
  }
}
