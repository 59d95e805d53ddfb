package io.causeline.monitor.checkpoint;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.Peers;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Says how long a restore waits for members that have not told which checkpoints they have. Its
 * clock runs only while the cluster works, since nobody can return during an outage.
 */
final class Absentees {
  private static final long UNHEARD_AWAITED_MICROS = Timing.AGENT_RESENDS;

  /** One that is heard is reading its disk, which may be large, or may hang. */
  private static final long AWAITED_MICROS_MAX = 3 * Timing.PROMISE;

  /** A longer time between two turns was a pause, and may have hidden an outage. */
  private static final long TURN_MICROS_MAX = Timing.RETRY;

  private Set<String> storing = Set.of();
  private boolean anyMissing;
  private boolean anyStarting;
  private long turnAt;
  private long time;
  private long lastLeftAt;

  Absentees(long monotonic) {
    turnAt = monotonic;
  }

  /** Call it as each turn begins. */
  void passTime(boolean clusterWorks, long monotonic) {
    time += clusterWorks ? Math.min(monotonic - turnAt, TURN_MICROS_MAX) : 0;
    turnAt = monotonic;
  }

  /** {@code live} are the other members that are heard. */
  void follow(List<Peers.Peer> live, int members) {
    Set<String> before = storing;
    storing =
        live.stream()
            .filter(peer -> peer.standing().storing())
            .map(Peers.Peer::name)
            .collect(Collectors.toSet());
    lastLeftAt = storing.containsAll(before) ? lastLeftAt : time;
    anyMissing = storing.size() + 1 < members;
    anyStarting = storing.size() < live.size();
  }

  /** The microseconds for which the cluster has worked. */
  long time() {
    return time;
  }

  /** Whether a restore that began at that {@link #time} should still wait for any. */
  boolean areAwaited(long begunAt) {
    return anyMissing
        && time - begunAt < AWAITED_MICROS_MAX
        && (anyStarting || time - Math.max(begunAt, lastLeftAt) < UNHEARD_AWAITED_MICROS);
  }
}
