package io.causeline.engine.protocol;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A busy actor's records in one piece, if all that reached them from outside came from one node,
 * but for futures' results. That node's records have ids in their order, so a feed shows with no
 * clock which steps cannot follow one of its events. See
 * journal/decisions/steps-where-clocks-may-fall.md.
 *
 * <pre>
 * fingerprint, above the number of points | actor | previous | news | result | points: record, highest cause
 * </pre>
 *
 * The points are in their order, and the last is of the actor's last record.
 */
public final class Feed {
  private static final int POINTS = 5;

  private final long[] words;
  private final int start;

  public Feed(long[] words, int start) {
    this.words = words;
    this.start = start;
  }

  /** Returns where it starts, for {@link #addPoint}. */
  public static int begin(
      LongArrayList out, int fingerprint, long actor, long previous, long news, long result) {
    out.add((long) fingerprint << Integer.SIZE);
    out.add(actor);
    out.add(previous);
    out.add(news);
    out.add(result);
    return out.size() - POINTS;
  }

  /** The cause is the highest up to that record, or {@link Stamp#NONE}. */
  public static void addPoint(LongArrayList out, int start, long record, long highestCause) {
    out.elements()[start]++;
    out.add(record);
    out.add(highestCause);
  }

  /** Where the next one starts. */
  public int end() {
    return start + POINTS + 2 * (int) words[start];
  }

  public int fingerprint() {
    return (int) (words[start] >>> Integer.SIZE);
  }

  public long actor() {
    return words[start + 1];
  }

  public boolean isOfSameActorAs(Feed other) {
    return actor() == other.actor() && Stamp.node(last()) == Stamp.node(other.last());
  }

  /** The actor's record before these. */
  public long previous() {
    return words[start + 2];
  }

  /** Nothing that led to the records before these, from outside their order, has a later clock. */
  public long news() {
    return words[start + 3];
  }

  /**
   * The highest of its own node's results that it has read, or {@link Stamp#NONE}. The points leave
   * those out, since sharding reads one old future for each send.
   */
  public long result() {
    return words[start + 4];
  }

  public long last() {
    return words[end() - 2];
  }

  /** Whether all that reached its records up to one of them was made before an event, there. */
  public boolean isFedBefore(long event, long upTo) {
    int low = 0;
    for (int high = (int) words[start] - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (words[start + POINTS + 2 * middle] < upTo) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    long cause = words[start + POINTS + 2 * low + 1];
    return cause == Stamp.NONE || (Stamp.node(cause) == Stamp.node(event) && cause < event);
  }
}
