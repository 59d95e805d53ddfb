package io.causeline.agent.trace;

import io.causeline.wire.Keys;

/**
 * The writers of some of the events that this JVM has had confirmed, for recoveries that name no
 * writer. It holds only numbers, so that a write leaves nothing for the collector to copy.
 */
public final class ConfirmedWrites {
  private static final int COUNT = 1 << 14;

  /** Pairs of a writer and a code of the whole write, which a pair that a race has mixed lacks. */
  private static final long[] PAIRS = new long[2 * COUNT];

  private ConfirmedWrites() {}

  public static void add(long store, long state, long writer) {
    long place = Keys.combine(store, state);
    PAIRS[indexOf(place)] = writer;
    PAIRS[indexOf(place) + 1] = Keys.combine(place, writer);
  }

  /** 0 if it is not known. */
  public static long writerOf(long store, long state) {
    long place = Keys.combine(store, state);
    long writer = PAIRS[indexOf(place)];
    return PAIRS[indexOf(place) + 1] == Keys.combine(place, writer) ? writer : 0;
  }

  private static int indexOf(long place) {
    return 2 * ((int) place & (COUNT - 1));
  }
}
