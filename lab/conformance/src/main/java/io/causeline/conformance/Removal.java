package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The time in which the last node is out of its cluster, and runs on.
 *
 * @param until when it joins again, or {@code Long.MAX_VALUE}
 */
record Removal(int node, long from, long until) {
  static final Removal NONE = new Removal(0, Long.MAX_VALUE, Long.MAX_VALUE);

  /** The longest time in which no message was on its way between that node and another. */
  static Removal longest(Recording recording, long end, int clockError) {
    int last = recording.nodes.size();
    List<long[]> flights = new ArrayList<>();
    for (int receiver = 1; receiver <= last; receiver++) {
      for (Entry entry : recording.nodes.get(receiver - 1)) {
        if (Stamp.isRecord(entry.cause)
            && (Stamp.node(entry.cause) == last) != (receiver == last)) {
          flights.add(new long[] {recording.entry(entry.cause).clock, entry.clock});
        }
      }
    }
    flights.add(new long[] {end, end});
    flights.sort(Comparator.comparingLong(flight -> flight[0]));
    Removal longest = NONE;
    long length = 0;
    long quietFrom = RandomRun.START_MICROS;
    for (long[] flight : flights) {
      long from = quietFrom + 2L * clockError + 1;
      long until = flight[0] - 2L * clockError;
      if (until - from > length) {
        length = until - from;
        longest = new Removal(last, from, flight[0] == end ? Long.MAX_VALUE : until);
      }
      quietFrom = Math.max(quietFrom, flight[1]);
    }
    return longest;
  }

  boolean holdsAt(long clock) {
    return clock >= from && clock < until;
  }
}
