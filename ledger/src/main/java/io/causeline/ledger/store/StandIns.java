package io.causeline.ledger.store;

import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.wire.ContainerRun;
import io.causeline.wire.Origin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that stand in for containers whose agents have not joined. To the rest of the system each
 * is a node that registered and was never heard, so whatever its JVM could decide is in doubt.
 */
final class StandIns {
  /** Begins their runs' names. An agent's is a number. */
  private static final String RUN = "container ";

  private StandIns() {}

  static void expect(Command.ExpectNode wish, State state, Database.Writing writing) {
    Head head = state.head;
    long begunAt = Math.max(0, head.time - wish.agoMicros());
    if (mayBeForgotten(wish.run(), begunAt, head, writing)
        || state.roster.list().stream().anyMatch(node -> isOf(wish.run(), node))) {
      return;
    }
    String origin = wish.run().origin().text();
    int id =
        state.roster.register(
            new Command.RegisterNode(RUN + origin, wish.name(), 0, begunAt, origin), head, writing);
    if (wish.run().endMillis() != ContainerRun.RUNS) {
      // It has no records to wait for, and a container that keeps crashing must not stay silent.
      state.roster.setStatus(id, NodeState.Status.GONE, head.time, head, writing);
    }
    List<String> rules = UnheardTime.rulesThatAreOn(state);
    if (!rules.isEmpty()) {
      Gap gap =
          new Gap(
              "expected-" + id + "-" + head.time,
              rules,
              Times.instant(begunAt),
              Times.instant(head.time),
              wish.name() + ": its container has started, and its agent has not reached a monitor",
              List.of(wish.name()),
              null,
              null,
              List.of());
      new GapWriter(head, writing).add(gap.causedBy(Cause.RAN_UNHEARD));
    }
  }

  static void noteForgotten(NodeState node, Head head, Database.Writing writing) {
    Origin origin = parse(node.origin());
    if (origin != null && OldEntries.remembersContainers(head.entryFormat)) {
      writing.put(Layout.forgottenIn(origin.container()), origin.text());
    }
  }

  /** A container that still runs is never given the benefit of the doubt. */
  private static boolean mayBeForgotten(
      ContainerRun run, long begunAt, Head head, Database.Source stored) {
    if (run.endMillis() != ContainerRun.RUNS || !OldEntries.remembersContainers(head.entryFormat)) {
      return head.forgottenNodes.mayHaveRun(begunAt, head.time);
    }
    Origin last = parse(stored.get(Layout.forgottenIn(run.container()), String.class));
    return last != null && run.has(last);
  }

  private static boolean isOf(ContainerRun run, NodeState node) {
    Origin origin = parse(node.origin());
    return origin != null && run.has(origin);
  }

  /** Ends those of the container that this agent joins from, for they are its run or an earlier. */
  static void makeWayFor(Command.RegisterNode agent, State state, Database.Writing writing) {
    Origin real = parse(agent.origin());
    if (real == null) {
      return;
    }
    for (NodeState node : state.roster.withRunsLike(RUN)) {
      Origin own = parse(node.origin());
      if (own != null
          && own.container().equals(real.container())
          && !own.aliveAt().isAfter(real.aliveAt())) {
        state.roster.setStatus(
            node.id(), NodeState.Status.GONE, state.head.time, state.head, writing);
      }
    }
  }

  private static @Nullable Origin parse(@Nullable String origin) {
    return origin == null ? null : Origin.parse(origin);
  }
}
