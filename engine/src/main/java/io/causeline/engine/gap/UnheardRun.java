package io.causeline.engine.gap;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.Timing;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a JVM did before it joined. Nobody waited for it then, so the others' triggers of that time
 * have been judged, and its events may have changed those verdicts that need no order.
 */
public final class UnheardRun {
  private UnheardRun() {}

  /**
   * The gaps that a partition states once it reads this loss, with the same ids. It may read that
   * only when it checks late, so the monitor that is sent the loss states them first.
   */
  public static List<Gap> gaps(NodeState node, Notice.Loss loss, List<InstalledRule> installed) {
    long from = Math.max(1, loss.from());
    long to = Math.max(from, loss.to());
    if (loss.cause().kind() != LossCause.Kind.RAN_UNHEARD
        || from >= node.joinedAt()
        || installed.isEmpty()) {
      return List.of();
    }
    String reason = NodeGaps.reasonOfLoss(node.name(), loss.cause());
    String id = DeclaredLosses.firstId(reason, from);
    List<String> rules = installed.stream().map(rule -> rule.rule().name()).toList();
    List<Gap> gaps = new ArrayList<>();
    gaps.add(gap(id, rules, from, to, reason, List.of(node.name())).partOf(id));
    startsOnAllNodes(installed, from, to)
        .forEach(
            (rule, start) ->
                gaps.add(
                    gap(idOnAllNodes(node.id(), rule), List.of(rule), start, to, reason, null)));
    return gaps;
  }

  static String idOnAllNodes(int node, String rule) {
    return Ids.of("joined", node, rule);
  }

  /** By rule, the earliest trigger of any node that a loss of this time may bear on. */
  static Map<String, Long> startsOnAllNodes(List<InstalledRule> installed, long from, long to) {
    Map<String, Long> starts = new LinkedHashMap<>();
    for (InstalledRule rule : installed) {
      new UnseenRun(from, to)
          .couldDecide(rule, 0)
          .ifPresent(triggers -> starts.put(rule.rule().name(), triggers.from()));
    }
    return starts;
  }

  /** It begins early enough for any clock error, so that no partition need move its start. */
  private static Gap gap(
      String id,
      List<String> rules,
      long from,
      long to,
      String reason,
      @Nullable List<String> nodes) {
    return new Gap(
        id,
        rules,
        Times.instant(from - 2 * Timing.CLOCK_ERROR_MAX),
        Times.instant(to),
        reason,
        nodes,
        null,
        null,
        List.of());
  }
}
