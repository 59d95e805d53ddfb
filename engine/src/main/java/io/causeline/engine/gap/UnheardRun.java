package io.causeline.engine.gap;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.protocol.Announcement;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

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
  public static List<Gap> gaps(NodeState node, Notice.Loss loss, RuleEdition rules) {
    if (loss.cause().kind() != LossCause.Kind.RAN_UNHEARD || loss.from() >= node.joinedAt()) {
      return List.of();
    }
    var owner =
        new LossGaps.Node(node.name(), node.service(), node.joinedAt(), /* hasEnded= */ false);
    return Loss.of(Announcement.of(node.id(), loss)).stream()
        .flatMap(each -> LossGaps.of(each, owner, rules).stream())
        .filter(part -> !part.rules().isEmpty())
        .map(UnheardRun::gap)
        .toList();
  }

  /**
   * The gap for a JVM that ran on until this time, after it was declared gone. Its peers were
   * judged as if it had stopped, so the gap is for all nodes, and reaches as far as each rule does.
   */
  public static List<Gap> afterItsEnd(NodeState node, long until, RuleEdition rules) {
    Map<String, InstalledRule> on = new HashMap<>();
    rules.rules().forEach(it -> on.put(it.rule().name(), it));
    var run = new UnseenRun(node.since(), until);
    Reason reason = Reason.ofNode(node.name(), LossCause.RAN_ON);
    List<Gap> gaps = new ArrayList<>();
    for (var rule : rules.concernedBy(node.since(), until).entrySet()) {
      Optional<InstalledRule> known = Optional.ofNullable(on.get(rule.getKey()));
      long reach = Math.min(until, known.map(it -> it.rule().reachMicros()).orElse(until));
      long from = Math.min(until, Math.max(rule.getValue(), node.since() - reach));
      long to = known.flatMap(it -> run.couldDecide(it, 0)).map(it -> it.to()).orElse(until);
      String id = Ids.of("ran on", node.id(), rule.getKey());
      Gap gap = gap(new LossGaps.Part(id, List.of(rule.getKey()), null, from, to, reason));
      gaps.add(gap.partOf(gaps.isEmpty() ? id : gaps.get(0).id()));
    }
    return gaps;
  }

  /** It begins early enough for any clock error, so that no partition need move its start. */
  private static Gap gap(LossGaps.Part part) {
    String id =
        Objects.requireNonNullElse(part.id(), DeclaredLosses.firstId(part.reason(), part.from()));
    Gap gap =
        new Gap(
                id,
                part.rules(),
                Times.instant(part.from() - 2 * Timing.CLOCK_ERROR_MAX),
                Times.instant(part.to()),
                part.reason().text(),
                part.nodes(),
                null,
                null,
                List.of())
            .causedBy(part.reason().cause());
    return part.id() == null ? gap.partOf(id) : gap;
  }
}
