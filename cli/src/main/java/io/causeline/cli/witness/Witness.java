package io.causeline.cli.witness;

import io.causeline.api.Status;
import io.causeline.cli.witness.KubernetesEnds.Fate;
import io.causeline.wire.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which silent nodes to declare gone. It first gives a container's successor time to ship
 * the last records, since the monitors take none from a node that is gone.
 */
final class Witness {
  /** The kubelet's longest pause before it restarts a container. */
  private static final Duration RESTART_WAIT_MAX = Duration.ofMinutes(5);

  /** When a node's end was first known, and when its successor was last yet to start. */
  private record Wait(long since, long unstartedAt) {}

  private final KubernetesEnds ends;
  private final Duration successorWait;
  private Map<Integer, Wait> waits = Map.of();

  Witness(KubernetesEnds ends, Duration successorWait) {
    this.ends = ends;
    this.successorWait = successorWait;
  }

  List<Status.Node> due(List<Status.Node> nodes, long nanos) {
    Map<Integer, Wait> next = new HashMap<>();
    List<Status.Node> due = new ArrayList<>();
    for (Status.Node node : nodes) {
      Fate fate = fateOf(node);
      if (fate == Fate.MAY_RUN) {
        continue;
      }
      Wait wait = waits.getOrDefault(node.id(), new Wait(nanos, nanos));
      if (fate == Fate.TO_BE_RESTARTED && nanos - wait.since < RESTART_WAIT_MAX.toNanos()) {
        wait = new Wait(wait.since, nanos);
      }
      next.put(node.id(), wait);
      if (nanos - wait.unstartedAt >= successorWait.toNanos()) {
        due.add(node);
      }
    }
    waits = next;
    return due;
  }

  /** By node, the ends that the monitors must keep, since Kubernetes may not show them again. */
  Map<Integer, Origin.SeenEnd> news(List<Status.Node> nodes) {
    Map<Integer, Origin.SeenEnd> news = new HashMap<>();
    for (Status.Node node : nodes) {
      Origin origin = node.origin() == null ? null : Origin.parse(node.origin());
      boolean hasEnded = node.state().equals("exited") || node.state().equals("gone");
      if (origin != null && !hasEnded && ends.endOf(origin) != origin.seenEnd()) {
        news.put(node.id(), ends.endOf(origin));
      }
    }
    return news;
  }

  /** No successor can ship while the monitors are away, so each gets its whole time afterwards. */
  void noteOutage() {
    waits = Map.of();
  }

  private Fate fateOf(Status.Node node) {
    String text = node.origin();
    Origin origin = text == null || !node.state().equals("silent") ? null : Origin.parse(text);
    return origin == null ? Fate.MAY_RUN : ends.of(origin);
  }
}
