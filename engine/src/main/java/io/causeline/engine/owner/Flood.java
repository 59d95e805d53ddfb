package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import java.util.List;

/** Says whether a monitor can make more than the assured number of reports, and stay in time. */
final class Flood {
  /** Once it is this late, it must still finish the chains that it has begun. */
  private static final long LAG_MAX = Timing.OVERLOADED / 3;

  /** So many chains take about a second. */
  private static final int WAITING_MAX = 3_000;

  private Flood() {}

  static boolean leavesTime(List<Partition> all, long present) {
    int waiting = 0;
    for (Partition partition : all) {
      waiting += partition.pass.waitingKeys();
      if (waiting > WAITING_MAX || present - partition.pass.judgedThrough() > LAG_MAX) {
        return false;
      }
    }
    return true;
  }
}
