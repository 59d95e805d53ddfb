package io.causeline.engine.gap;

import io.causeline.engine.host.Timing;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A node's first batch says how long it ran before it reached a monitor. Whoever goes on without
 * that batch must doubt all the time since its run began, and they all give that gap one id.
 */
public final class Joins {
  private Joins() {}

  /** Whether the node's first batch may be unread by a partition that has come this far. */
  public static boolean mayBeUnread(NodeState node, long readThrough) {
    return node.joinedAt() >= readThrough - Timing.NODE_SILENT;
  }

  /** It is widened by {@code skew}, and is empty if no rule was on before the node joined. */
  public static Optional<Gap> gap(NodeState node, Map<String, Long> installedAtByRule, long skew) {
    return installedAtByRule.entrySet().stream()
        .filter(rule -> since(node, rule.getValue()) + 1 < node.joinedAt())
        .map(
            rule ->
                new Gap(
                        Ids.of("joined", node.id()),
                        List.of(rule.getKey()),
                        Times.instant(since(node, rule.getValue()) - skew),
                        Times.instant(node.joinedAt() + skew),
                        node.name()
                            + " joined while checking was behind, and may have run unheard before",
                        List.of(node.name()),
                        null,
                        null,
                        List.of())
                    .causedBy(Cause.RAN_UNHEARD))
        .reduce(Gap::mergedWith);
  }

  private static long since(NodeState node, long installedAt) {
    return Math.max(node.begunAt(), installedAt);
  }
}
