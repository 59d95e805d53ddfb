package io.causeline.cli.gate;

import io.causeline.api.Status;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows the status after the gate's command has ended, until waiting could change nothing. */
public final class GateWait {
  private Instant lastActivity = Instant.MAX;
  private List<Integer> nodes = List.of();
  private boolean sending = true;
  private @Nullable Status latest;

  /**
   * A JVM may go on after the command, and counts as exited before its last events are judged. So
   * checking must pass the first moment at which none was seen to run.
   *
   * @param maySendMore whether an agent's process ran just before the status was asked for
   */
  public boolean isOver(boolean maySendMore, Status status) {
    List<Integer> joined = status.nodes().stream().map(Status.Node::id).toList();
    boolean running = maySendMore || status.nodes().stream().anyMatch(GateResult::isLive);
    if (sending || running || !joined.equals(nodes)) {
      lastActivity = status.now();
    }
    sending = running;
    nodes = joined;
    latest = status;
    return hasCheckedAll() && status.rules().stream().allMatch(rule -> rule.counts().open() <= 0);
  }

  boolean hasCheckedAll() {
    return !sending && GateResult.isCheckedThrough(status(), lastActivity);
  }

  Status status() {
    return Objects.requireNonNull(latest);
  }
}
