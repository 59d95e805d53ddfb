package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows the members whose copies are out of reach. While two are, some records have one copy
 * left, and its monitor must not leave before the others have made more.
 */
public final class UnreachableMembers {
  /** By then the takeover is over, and a monitor that only restarted is back. */
  private static final long AWAITED_MICROS = Timing.PROMISE;

  private final Map<String, Long> downSince = new HashMap<>();

  /** Those that are down, or have not had their share of the copies since they were. */
  private final Set<String> lacking = new HashSet<>();

  private Set<String> givenUp = Set.of();

  /**
   * {@code now} is on the monotonic clock.
   *
   * @param oneMayLeave if not, nothing is copied for the absent, since the rest have enough to do
   */
  public void follow(
      List<String> members, Map<String, MonitorState> live, boolean oneMayLeave, long now) {
    downSince.keySet().retainAll(members);
    lacking.retainAll(members);
    for (String member : members) {
      MonitorState standing = live.get(member);
      if (standing == null || !standing.storing()) {
        downSince.putIfAbsent(member, now);
        lacking.add(member);
      } else {
        downSince.remove(member);
        if (standing.hasItsShare()) {
          lacking.remove(member);
        }
      }
    }
    Set<String> overdue = new HashSet<>(downSince.keySet());
    overdue.removeIf(member -> now - downSince.getOrDefault(member, now) < AWAITED_MICROS);
    givenUp = oneMayLeave && downSince.size() > 1 ? overdue : Set.of();
  }

  /** Those whose copies the others make again, as if they had been removed. */
  public Set<String> givenUp() {
    return givenUp;
  }

  /** Whether some records may have come down to one copy. */
  public boolean twoLackTheirCopies() {
    return lacking.size() > 1;
  }

  /** Whether that is so, and nobody is making more. */
  public boolean twoAreAwaited() {
    return downSince.size() > 1 && !givenUp.containsAll(downSince.keySet());
  }
}
