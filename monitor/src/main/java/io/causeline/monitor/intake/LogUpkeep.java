package io.causeline.monitor.intake;

import io.causeline.ledger.View;
import io.causeline.monitor.check.Checker;
import io.causeline.monitor.check.Surroundings;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import java.io.IOException;

/** Writes the log to disk and trims it. It has its own thread, which a slow disk may hold up. */
public final class LogUpkeep {
  public static final long TICK_MICROS = 200_000;

  /** A backlog after an outage is no sign of a burst, and its replay needs the processor. */
  private static final long REPLAYING_MICROS = 10_000_000;

  private final Surroundings around;

  public LogUpkeep(Surroundings around) {
    this.around = around;
  }

  /** Always returns false: there is never more to do at once. */
  public boolean tick() {
    View view = around.ledger().view();
    long keepFrom = view.overallCheckedThrough() - Checker.RETAIN_MICROS;
    try {
      // Trimming comes first, since it is what frees a full disk.
      around.log().expire(keepFrom, node -> endedBefore(view, node, keepFrom));
      around.log().flush();
      if (around.clock().now() - view.overallCheckedThrough() < REPLAYING_MICROS) {
        around.log().reserve();
      }
    } catch (IOException e) {
      around.counters().warn(Count.DISK_ERRORS, "cannot write the log of recent batches: " + e);
    }
    return false;
  }

  private static boolean endedBefore(View view, int id, long time) {
    NodeState node = view.node(id);
    return node != null
        && (node.status() == Status.EXITED || node.status() == Status.GONE)
        && node.since() < time;
  }
}
