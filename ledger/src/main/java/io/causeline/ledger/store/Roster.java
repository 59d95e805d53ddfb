package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Lineage;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.wire.Origin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every run of an application node that the cluster has known, until its retention ends. */
public final class Roster {
  private record StoredNode(String run, NodeState state, long keyPrint) {}

  private final Follower follower;
  private final Map<Integer, StoredNode> byId = new TreeMap<>();
  private final Map<String, Integer> idByRun = new HashMap<>();
  private @Nullable Map<String, Integer> sharedIds;
  private @Nullable List<NodeState> listed;

  /** Hears of each change of a node's status, within its command. */
  interface Follower {
    void changed(NodeState before, NodeState after, Database.Writing writing);
  }

  Roster(Database.Reading stored, Follower follower) {
    this.follower = follower;
    stored.ascend(
        Layout.NODES,
        "",
        (id, json) -> {
          remember(Codec.read(json, StoredNode.class));
          return true;
        });
  }

  /** For a reader, which has no roster in memory. */
  static List<NodeState> read(Database.Reading stored) {
    return new Roster(stored, (before, after, writing) -> {}).list();
  }

  int register(Command.RegisterNode node, Head head, Database.Writing writing) {
    Integer known = idByRun.get(node.run());
    if (known != null) {
      return known;
    }
    int id = ++head.lastNode;
    NodeState state =
        new NodeState(
                id, node.name(), head.time, Status.LIVE, head.time, node.begunAt(), node.origin())
            .deployedAs(node.service(), node.version());
    store(new StoredNode(node.run(), state, node.keyPrint()), head, writing);
    return id;
  }

  /** Nobody has waited for it since the recovery, so it is silent from the start. */
  void takeBack(Command.TakeBackNode node, Head head, Database.Writing writing) {
    if (isUnreturned(node.id(), head) && !idByRun.containsKey(node.run())) {
      idByRun.remove(Lineage.runOfStandIn(node.id()));
      sharedIds = null;
      long from = head.lineage.earliestSalvaged();
      var state = new NodeState(node.id(), node.name(), from, Status.SILENT, from, from);
      store(new StoredNode(node.run(), state, 0), head, writing);
    }
  }

  /** It is gone as of the recovery, so that nobody waits for it or has to declare it so. */
  void standIn(int id, long since, Head head, Database.Writing writing) {
    NodeState earlier = get(id);
    long from = Math.max(since, head.lineage.earliestSalvaged());
    if (isUnreturned(id, head) && (earlier == null || from < earlier.joinedAt())) {
      long until = head.lineage.lostThrough();
      var state = new NodeState(id, "unknown-" + id, from, Status.GONE, until, from);
      store(new StoredNode(Lineage.runOfStandIn(id), state, 0), head, writing);
    }
  }

  private boolean isUnreturned(int id, Head head) {
    return head.lineage.mayTakeBack(id, head.time)
        && (!byId.containsKey(id) || idByRun.containsKey(Lineage.runOfStandIn(id)));
  }

  void setStatus(int id, Status status, long since, Head head, Database.Writing writing) {
    StoredNode node = byId.get(id);
    if (node == null) {
      throw new RefusedException("no node has the id " + id);
    }
    NodeState old = node.state();
    if (old.status() != Status.EXITED && old.status() != Status.GONE) {
      long unheard =
          OldEntries.keepsStartOfLastSilence(head.entryFormat)
              ? old.unheardSince()
              : old.lateSince();
      long lateSince = status == Status.GONE ? unheard : 0;
      NodeState next =
          new NodeState(
              id,
              old.name(),
              old.joinedAt(),
              status,
              since,
              old.begunAt(),
              old.origin(),
              lateSince,
              old.service(),
              old.version());
      store(new StoredNode(node.run(), next, node.keyPrint()), head, writing);
      follower.changed(old, next, writing);
    }
  }

  void noteLate(int id, long since, Head head, Database.Writing writing) {
    StoredNode node = byId.get(id);
    if (node != null && node.state().status() == Status.LIVE) {
      NodeState next = node.state().withLateSince(since);
      store(new StoredNode(node.run(), next, node.keyPrint()), head, writing);
    }
  }

  /** The operator's word is about the silence that was seen, and not about a node that is back. */
  void declareGone(List<NodeState> silent, long since, Head head, Database.Writing writing) {
    for (NodeState seen : silent) {
      StoredNode node = byId.get(seen.id());
      if (node == null || !(node.state().equals(seen) || node.state().status() == Status.GONE)) {
        throw new RefusedException("the node \"" + seen.name() + "\" has been heard meanwhile");
      }
    }
    silent.forEach(node -> setStatus(node.id(), Status.GONE, since, head, writing));
  }

  void noteEnd(Command.NoteEnd seen, Head head, Database.Writing writing) {
    StoredNode node = byId.get(seen.node());
    String text = node == null ? null : node.state().origin();
    Origin origin = text == null ? null : Origin.parse(text);
    if (node != null && origin != null) {
      NodeState next = node.state().withOrigin(origin.with(seen.end()).text());
      store(new StoredNode(node.run(), next, node.keyPrint()), head, writing);
    }
  }

  void forget(int id, Head head, Database.Writing writing) {
    StoredNode node = byId.remove(id);
    if (node != null) {
      idByRun.remove(node.run());
      head.forgottenNodes = head.forgottenNodes.with(node.state());
      listed = null;
      sharedIds = null;
      head.rosterChangedAt = head.time;
      writing.delete(Layout.NODES + id);
      StandIns.noteForgotten(node.state(), head, writing);
    }
  }

  /** Whether a node that has this hash key may have run since then. */
  boolean mayHaveHashedWith(long keyPrint, long since, Head head) {
    return head.forgottenNodes.mayHaveRun(since, head.time)
        || byId.values().stream()
            .filter(node -> node.keyPrint() == keyPrint)
            .map(StoredNode::state)
            .anyMatch(
                it ->
                    it.status() == Status.LIVE
                        || it.status() == Status.SILENT
                        || it.since() >= since);
  }

  /** The fingerprint of the hash key that most live nodes have. A tie goes to the one in use. */
  long commonKeyPrint(long inUse, Set<Long> retired) {
    Map<Long, Integer> holders = new HashMap<>();
    long common = inUse;
    for (StoredNode node : byId.values()) {
      if (node.state().status() == Status.LIVE
          && node.keyPrint() != 0
          && !retired.contains(node.keyPrint())) {
        int count = holders.merge(node.keyPrint(), 1, Integer::sum);
        int most = holders.getOrDefault(common, 0);
        if (count > most || (count == most && node.keyPrint() == inUse)) {
          common = node.keyPrint();
        }
      }
    }
    return common;
  }

  /** In the order of their ids. */
  List<NodeState> withRunsLike(String start) {
    return byId.values().stream()
        .filter(node -> node.run().startsWith(start))
        .map(StoredNode::state)
        .toList();
  }

  @Nullable NodeState get(int id) {
    StoredNode node = byId.get(id);
    return node == null ? null : node.state();
  }

  public List<NodeState> list() {
    if (listed == null) {
      listed = byId.values().stream().map(StoredNode::state).toList();
    }
    return listed;
  }

  Map<String, Integer> idByRun() {
    if (sharedIds == null || sharedIds.size() != idByRun.size()) {
      sharedIds = Map.copyOf(idByRun);
    }
    return sharedIds;
  }

  private void store(StoredNode node, Head head, Database.Writing writing) {
    head.rosterChangedAt = head.time;
    remember(node);
    writing.put(Layout.NODES + node.state().id(), node);
  }

  private void remember(StoredNode node) {
    byId.put(node.state().id(), node);
    idByRun.put(node.run(), node.state().id());
    listed = null;
  }
}
