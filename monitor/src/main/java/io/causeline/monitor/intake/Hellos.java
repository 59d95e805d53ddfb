package io.causeline.monitor.intake;

import io.causeline.ledger.Lineage;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.report.NodeState;
import io.causeline.wire.Origin;
import io.causeline.wire.protocol.AgentMessage;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds an agent's hello against the ledger. A restore can set the ledger back, so a node's id
 * alone does not show that the caller is that node: its run's token and its rules must fit too.
 */
final class Hellos {
  private Hellos() {}

  static boolean resumesARun(AgentMessage.Hello hello, View view) {
    NodeState node = nodeOf(hello, view);
    return node != null && !NodeMarks.hasEnded(node);
  }

  /** Null if these monitors do not know the node that it resumes. */
  static @Nullable NodeState nodeOf(AgentMessage.Hello hello, View view) {
    Integer id = view.nodeByRun().get(run(hello));
    return id == null || id != hello.node() || !isOfThisHistory(hello, view) ? null : view.node(id);
  }

  /** Whether a restore has kept both its node and the rules that it has recorded under. */
  static boolean isOfTheBackup(AgentMessage.Hello hello, View view) {
    NodeState node = view.node(hello.node());
    return node != null
        && Objects.equals(view.nodeByRun().get(run(hello)), node.id())
        && node.joinedAt() < view.lineage().lostThrough()
        && hasKeptRules(hello, view);
  }

  /** Whether it joined after the backup. The rules' date shows that it is of this cluster. */
  static boolean mayBeTakenBack(AgentMessage.Hello hello, View view, long now) {
    return (view.node(hello.node()) == null
            || view.nodeByRun().containsKey(Lineage.runOfStandIn(hello.node())))
        && !view.nodeByRun().containsKey(run(hello))
        && view.lineage().mayTakeBack(hello.node(), now)
        && hasKeptRules(hello, view);
  }

  private static boolean hasKeptRules(AgentMessage.Hello hello, View view) {
    return stored(hello.planVersion(), view)
        .filter(rules -> rules.appliedAt() != 0 && rules.appliedAt() == hello.planAppliedAt())
        .isPresent();
  }

  /** If a majority of the disks were set back together, only a lost plan gives that away. */
  static boolean isOfThisHistory(AgentMessage.Hello hello, View view) {
    // A dead node cannot join anew, so a mere doubt must not turn its records away.
    long appliedAt = hello.bringsRemains() ? 0 : hello.planAppliedAt();
    // A version that is no longer listed can have been lost only in what looked like an outage.
    return hello.cluster() == view.lineageId()
        && hello.planVersion() <= view.rules().version()
        && (appliedAt == 0
            || stored(hello.planVersion(), view)
                .map(rules -> rules.appliedAt() == appliedAt)
                .orElse(view.storage().outages().stream().allMatch(it -> it.to() < appliedAt)));
  }

  static Optional<StoredRules> stored(int version, View view) {
    return Stream.concat(Stream.of(view.rules()), view.earlierRules().stream())
        .filter(rules -> rules.version() == version)
        .findFirst();
  }

  static @Nullable String origin(AgentMessage.Hello hello) {
    return Origin.parse(hello.origin()) == null ? null : hello.origin();
  }

  static String run(AgentMessage.Hello hello) {
    return Long.toHexString(hello.token());
  }
}
