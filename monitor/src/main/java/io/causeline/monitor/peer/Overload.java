package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;
import java.util.Collection;
import java.util.List;

/**
 * A cluster is overloaded while every monitor that judges is behind, and they are working on that.
 * Its own answers are then late, and it gains nothing by going on without a node. That ends by
 * itself as soon as they run out of work. See journal/decisions/own-lateness.md.
 */
public final class Overload {
  private Overload() {}

  /** {@code live} has the standing of each monitor that is heard, and this one's. */
  public static boolean holds(Collection<MonitorState> live) {
    List<MonitorState> judges = judges(live);
    // A backlog also grows while all wait for a node, but then none is busy.
    return !judges.isEmpty()
        && judges.stream().allMatch(it -> it.judging().backlog() > Timing.RETRY)
        && live.stream().anyMatch(it -> it.load().percent() >= Load.BUSY_PERCENT);
  }

  /** How far the least behind of them is. A wait that is shorter than this delays little. */
  public static long leastBacklog(Collection<MonitorState> live) {
    return judges(live).stream().mapToLong(it -> it.judging().backlog()).min().orElse(0);
  }

  private static List<MonitorState> judges(Collection<MonitorState> live) {
    return live.stream().filter(it -> it.judging().frontier() != 0).toList();
  }
}
