package io.causeline.monitor.leader;

import io.causeline.engine.gap.Joins;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Flags the time for which a node may have run before it joined, if checking is so late that it
 * cannot say so itself in time. The overdue gap does not reach that far back. A node with a
 * confirmed batch needs none of this: the intake has read what it missed, and has stored that gap.
 */
public final class UnreadJoins {
  /** Waiting for a node does not make checking this late. */
  private static final long LATE_MICROS = Timing.PROMISE - Timing.QUICK_RETRY;

  private final Ledger ledger;
  private final NodeMarks marks;
  private Set<Integer> flagged = Set.of();

  public UnreadJoins(Ledger ledger, NodeMarks marks) {
    this.marks = marks;
    this.ledger = ledger;
  }

  /** Call it only while this monitor leads. {@code now} is cluster time. */
  public void flag(View view, RuleEdition rules, long now) {
    long readThrough = view.overallCheckedThrough();
    if (!view.overdue().isOpen() || now - readThrough < LATE_MICROS) {
      return;
    }
    List<NodeState> unread =
        view.roster().stream()
            .filter(node -> Joins.mayBeUnread(node, readThrough))
            .filter(node -> marks.of(node.id()).watermark() == 0)
            .filter(node -> node.begunAt() < view.toldThrough())
            .toList();
    List<Gap> gaps =
        unread.stream()
            .filter(node -> !flagged.contains(node.id()))
            .flatMap(node -> gapOf(node, view, rules).stream())
            .map(gap -> gap.partOf(view.overdue().incident()))
            .toList();
    flagged = unread.stream().map(NodeState::id).collect(Collectors.toSet());
    if (!gaps.isEmpty()) {
      var unused = ledger.flag(gaps);
    }
  }

  private static Optional<Gap> gapOf(NodeState node, View view, RuleEdition rules) {
    Map<String, Long> installedAt = rules.concernedBy(node.begunAt(), node.joinedAt());
    // The latest version may not have been compiled yet.
    view.rules().rules().stream()
        .filter(Installed::on)
        .forEach(rule -> installedAt.putIfAbsent(rule.name(), rule.installedAt()));
    if (rules.version() == view.rules().version()) {
      rules.sparedByJoinOf(node).forEach(installedAt::remove);
    }
    return Joins.gap(node, installedAt, Timing.CLOCK_ERROR_MAX);
  }
}
