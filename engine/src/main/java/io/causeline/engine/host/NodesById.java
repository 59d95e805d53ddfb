package io.causeline.engine.host;

import io.causeline.report.ForgottenNodes;
import io.causeline.report.NodeState;
import io.causeline.report.Outage;
import io.causeline.wire.NodeRanges;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes, by id. */
public final class NodesById {

  private final Int2ObjectMap<NodeState> byId = new Int2ObjectOpenHashMap<>();
  private List<NodeState> nodes = List.of();
  private ForgottenNodes forgotten = ForgottenNodes.NONE;
  private List<Outage> outages = List.of();
  private boolean doubtsUnheardRaces;
  private long firstJoin = Long.MAX_VALUE;

  /** The last set of nodes that {@link #areSilent} in this roster. Any thread may change it. */
  private volatile NodeRanges silent = NodeRanges.NONE;

  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  public void set(List<NodeState> roster) {
    if (roster != nodes) {
      nodes = roster;
      silent = NodeRanges.NONE;
      byId.clear();
      roster.forEach(node -> byId.put(node.id(), node));
      firstJoin =
          Math.min(
              firstJoin,
              roster.stream().mapToLong(NodeState::joinedAt).min().orElse(Long.MAX_VALUE));
    }
  }

  public void setForgotten(ForgottenNodes those) {
    forgotten = those;
  }

  public void setOutages(List<Outage> latest, boolean doubtsRaces) {
    outages = latest;
    doubtsUnheardRaces = doubtsRaces;
  }

  public boolean doubtsUnheardRaces() {
    return doubtsUnheardRaces;
  }

  /** When nodes may have run that are not here. */
  public List<Outage> outages() {
    return outages;
  }

  public List<NodeState> all() {
    return nodes;
  }

  public @Nullable NodeState get(int id) {
    return byId.get(id);
  }

  /** It is quick if it was last asked about the same nodes. */
  public boolean areSilent(NodeRanges some) {
    if (!some.equals(silent)
        && !some.ids()
            .mapToObj(byId::get)
            .allMatch(it -> it != null && it.status() == NodeState.Status.SILENT)) {
      return false;
    }
    silent = some;
    return true;
  }

  public String nameOf(int id) {
    NodeState node = byId.get(id);
    return node == null ? "node-" + id : node.name();
  }

  /** No record is earlier than this. */
  public long firstJoin() {
    return Math.min(firstJoin, forgotten.firstJoin());
  }

  /** A time by which a node had stopped, or {@code Long.MAX_VALUE}. */
  public long endedAt(int id) {
    NodeState node = byId.get(id);
    boolean ended =
        node != null
            && (node.status() == NodeState.Status.EXITED || node.status() == NodeState.Status.GONE);
    return node != null && ended ? node.since() : Long.MAX_VALUE;
  }

  /** Whether a node that is no longer here ran in or after this time, and would not be missed. */
  public boolean lacksNodesSince(long time) {
    return forgotten.mayHaveRun(time, Long.MAX_VALUE);
  }

  public boolean anyRanBetween(long from, long to) {
    return forgotten.mayHaveRun(from, to)
        || nodes.stream().anyMatch(node -> node.joinedAt() <= to && endedAt(node.id()) >= from);
  }

  /** Null if the node or its service is unknown. */
  public @Nullable String serviceOf(int id) {
    NodeState node = get(id);
    return node == null ? null : node.service();
  }
}
