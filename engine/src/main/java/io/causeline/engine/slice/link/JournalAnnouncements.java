package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Recovered;
import io.causeline.wire.JournalAge;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers what one slice tells every partition's {@code JournalUse}. */
final class JournalAnnouncements {
  private static final int REACHED_MAX = 8_192;
  private static final int RECOVERED_MAX = 4_096;

  private static final class Gathered {
    final List<@Nullable Object> values = new ArrayList<>();
    long from = Long.MAX_VALUE;
    long to;
    long count;

    /** Returns how many marks it has had. */
    long add(long clock) {
      from = Math.min(from, clock);
      to = Math.max(to, clock);
      return ++count;
    }

    void addTo(List<Announcement> all, Announcement.Kind kind, int node) {
      if (count > 0) {
        all.add(new Announcement(kind, node, from, to, "", "", count, values));
      }
    }
  }

  private final Gathered reached = new Gathered();
  private final Map<Integer, Gathered> recoveredByNode = new TreeMap<>();
  private int recoveries;

  void reached(long state, long clock) {
    if (reached.add(clock) <= REACHED_MAX) {
      reached.values.add(state);
    }
  }

  void recovered(int node, long state, long clock, long ageMillis) {
    Gathered recovered = recoveredByNode.computeIfAbsent(node, unused -> new Gathered());
    recovered.add(clock);
    if (++recoveries <= RECOVERED_MAX) {
      long by = JournalAge.writtenBy(clock, ageMillis);
      long since = JournalAge.writtenSince(clock, ageMillis);
      new Recovered(node, state, since, by).addTo(recovered.values);
    }
  }

  /** A recovery may read a write of its own slice, so those come first. */
  void addTo(List<Announcement> all) {
    reached.addTo(all, Announcement.Kind.STATES_REACHED, 0);
    recoveredByNode.forEach(
        (node, its) -> its.addTo(all, Announcement.Kind.STATES_RECOVERED, node));
  }
}
