package io.causeline.agent;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** When one connection of a {@link FakeMonitor} last said nothing for as long as agents wait. */
final class Silences {
  /** An agent gives a monitor up after 1.2 s. */
  private static final long LONG_NANOS = Duration.ofMillis(1_100).toNanos();

  private static final List<Silences> ALL = new CopyOnWriteArrayList<>();

  private long spokeAt;
  private long longOneEndedAt = Long.MIN_VALUE;
  private boolean closed;

  private Silences(long since) {
    spokeAt = since;
  }

  /** Follows a connection that may have waited since this time. */
  static Silences begin(long sinceNanos) {
    var silences = new Silences(sinceNanos);
    ALL.add(silences);
    return silences;
  }

  /** How many connections of any monitor have had a long one since this time. */
  static long longOnesSince(long nanos) {
    return ALL.stream().filter(it -> it.hadLongOneSince(nanos)).count();
  }

  synchronized void spoke() {
    long now = System.nanoTime();
    longOneEndedAt = now - spokeAt > LONG_NANOS ? now : longOneEndedAt;
    spokeAt = now;
  }

  synchronized void close() {
    spoke();
    closed = true;
  }

  private synchronized boolean hadLongOneSince(long nanos) {
    return longOneEndedAt > nanos || (!closed && System.nanoTime() - spokeAt > LONG_NANOS);
  }
}
