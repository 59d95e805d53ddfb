package io.causeline.engine.gap;

import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.protocol.Announcement;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import java.util.List;
import java.util.Objects;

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
    return gaps(node.id(), node.name(), node.joinedAt(), loss, rules);
  }

  /** The gaps for a JVM that ran on until this time, after it was declared gone. */
  public static List<Gap> afterItsEnd(NodeState node, long until, RuleEdition rules) {
    String text = "it ran on after it was declared gone";
    var loss =
        new Notice.Loss(
            node.since(), until, Notice.Scope.ALL, LossCause.of(LossCause.Kind.RAN_UNHEARD, text));
    // Under the node's own number, these would merge with the gaps from before it joined.
    return gaps(-node.id(), node.name(), Long.MAX_VALUE, loss, rules);
  }

  private static List<Gap> gaps(
      int number, String name, long heardFrom, Notice.Loss loss, RuleEdition rules) {
    var owner = new LossGaps.Node(name, heardFrom, /* hasEnded= */ false);
    return Loss.of(Announcement.of(number, loss)).stream()
        .flatMap(each -> LossGaps.of(each, owner, rules).stream())
        .filter(part -> !part.rules().isEmpty())
        .map(UnheardRun::gap)
        .toList();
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
