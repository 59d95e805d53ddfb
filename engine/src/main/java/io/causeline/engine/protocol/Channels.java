package io.causeline.engine.protocol;

import io.causeline.wire.Keys;
import io.causeline.wire.Transport;
import io.causeline.wire.Values;
import org.jspecify.annotations.Nullable;

/**
 * Sorts crossings into a few groups, called channels. A write can be read only from a channel that
 * meets its own. Topics share a fixed number of channels.
 */
public final class Channels {
  public static final int JOURNAL = 0;
  public static final int ANY_TOPIC = 3;
  public static final int COUNT = 64;

  /** The further channel that lists the repeated reads of all topics. */
  public static final int REPEATED_READS = 2 * COUNT;

  /** The further channel that lists by when the events that actors recovered were written. */
  public static final int RECOVERED_WRITES = 3 * COUNT;

  private static final int REQUESTS = 1;
  private static final int RESPONSES = 2;
  private static final int FIRST_TOPIC = 4;

  private Channels() {}

  public static int of(Transport transport, @Nullable Object place) {
    if (transport != Transport.KAFKA) {
      return transport.isRequest() ? REQUESTS : transport.isResponse() ? RESPONSES : JOURNAL;
    }
    return place == null || place == Values.UNREADABLE
        ? ANY_TOPIC
        : FIRST_TOPIC + Math.floorMod(Keys.code(place), COUNT - FIRST_TOPIC);
  }

  /** The further channel that lists those reads of a topic's channel which have no position. */
  public static int ofUnplacedReads(int channel) {
    return COUNT + channel;
  }

  public static boolean meet(int one, int other) {
    return one == other
        || (one / COUNT == other / COUNT && Math.min(one, other) % COUNT == ANY_TOPIC);
  }
}
