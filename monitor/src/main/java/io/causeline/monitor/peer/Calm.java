package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.View;
import io.causeline.report.NodeState;
import io.causeline.wire.Slices;
import java.util.Collection;

/**
 * A cluster is calm while all its monitors work, have time to spare and are up to date. The ledger
 * then has longer rounds, and threads wake less often. See journal/decisions/calm-rounds.md.
 */
public final class Calm {
  /** With so many nodes messages come all the time, and a turn for each would be wasted. */
  public static final int NODES_MIN = 32;

  /**
   * Monitors read each other's frames this often. One such round is in the middle of each slice.
   */
  public static final long READING_ROUND_MICROS = 20_000;

  /** By this long after a round's start, its frames have usually been read. */
  private static final long READING_MICROS = 5_000;

  private static final int LOAD_PERCENT_MAX = 40;

  private Calm() {}

  /** {@code live} has the standing of each monitor that is heard, and this one's. */
  public static boolean holds(View view, Collection<MonitorState> live, long now) {
    return view.roster().stream()
                .filter(node -> node.status() == NodeState.Status.LIVE)
                .limit(NODES_MIN)
                .count()
            == NODES_MIN
        && view.workers().size() == view.members().size()
        && live.size() == view.members().size()
        && now - view.rosterTime() < Timing.RETRY
        && view.rosterTime() - view.overallCheckedThrough() < Timing.GIVING_WAY
        && live.stream().allMatch(it -> it.able() && it.load().percent() <= LOAD_PERCENT_MAX);
  }

  /** How long it is until every so-manyth round has been read. {@code now} is cluster time. */
  public static long microsUntilRead(int rounds, long now) {
    long period = rounds * READING_ROUND_MICROS;
    long left = period - Math.floorMod(now - Slices.MICROS / 2 - READING_MICROS, period);
    // A turn that began a little early is not repeated.
    return left < READING_MICROS / 4 ? left + period : left;
  }
}
