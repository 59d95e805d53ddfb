package io.causeline.recorder.ring;

import io.causeline.recorder.base.Memory;
import io.causeline.wire.Homes;
import io.causeline.wire.Keys;
import io.causeline.wire.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The members that this node's actor systems have last seen come up, in its {@link Segment}. All of
 * a cluster see its newest member, so a few are enough to tell the monitors who is in it.
 */
public final class ClusterMembers {
  private static final int KEPT = 16;
  private static final int EVER = Segment.MEMBERS;

  /** Each is 0, or a member's code above the home of the system that saw it. */
  private static final int SLOTS = EVER + 8;

  static final int WORDS = SLOTS + KEPT - Segment.MEMBERS;

  private final Memory memory;

  ClusterMembers(Memory memory) {
    this.memory = memory;
  }

  public synchronized void add(int home, long uid) {
    long count = changes();
    long member = Keys.combine(Homes.realm(home), uid);
    memory.setVolatile(SLOTS + (int) (count % KEPT), member << Homes.BITS | home);
    memory.setVolatile(EVER, count + 1);
  }

  long changes() {
    return memory.getVolatile(EVER);
  }

  /** For the sender. */
  List<Notice> notices() {
    Map<Integer, List<Long>> byHome = new TreeMap<>();
    for (int at = SLOTS; at < SLOTS + KEPT; at++) {
      long word = memory.getVolatile(at);
      if (word != 0) {
        byHome
            .computeIfAbsent((int) word & (1 << Homes.BITS) - 1, unused -> new ArrayList<>())
            .add(word >>> Homes.BITS);
      }
    }
    List<Notice> notices = new ArrayList<>();
    byHome.forEach((home, members) -> notices.add(new Notice.Cluster(home, members)));
    return notices;
  }
}
