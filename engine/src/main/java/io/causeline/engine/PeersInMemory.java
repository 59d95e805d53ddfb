package io.causeline.engine;

import io.causeline.engine.gap.Ids;
import io.causeline.engine.gap.PeerWords;
import io.causeline.engine.host.Situation;
import io.causeline.report.Gap;
import io.causeline.report.KnownPeer;
import io.causeline.report.NodeState;
import io.causeline.report.PeerBook;
import io.causeline.report.PeerNews;
import io.causeline.wire.BatchHeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link PeerBook} for an {@link Engine}, in place of the intakes and the ledger. */
final class PeersInMemory {
  private final PeerBook book = new PeerBook(List.of());
  private final Map<Integer, PeerWords> words = new HashMap<>();
  private final Map<Integer, NodeState> nodes = new HashMap<>();
  private final List<PeerNews> news = new ArrayList<>();
  private final Set<String> open = new HashSet<>();
  private int rulesVersion;

  void take(BatchHeader batch) {
    NodeState node = nodes.get(batch.node());
    PeerNews next =
        words
            .computeIfAbsent(batch.node(), unused -> new PeerWords())
            .take(
                batch,
                book.knowers().contains(batch.node()),
                node == null || node.status() == NodeState.Status.LIVE);
    if (next != null) {
      news.add(next);
    }
  }

  /** As in a cluster, a node's batches come before the change of its status. */
  List<Gap> gaps(Situation situation, long checkedThrough) {
    Turn turn = new Turn(situation, checkedThrough);
    situation.roster().forEach(node -> nodes.putIfAbsent(node.id(), node));
    news.forEach(next -> book.note(next, turn));
    news.clear();
    for (NodeState node : situation.roster()) {
      NodeState before = nodes.put(node.id(), node);
      if (before != null && !before.equals(node)) {
        book.follow(before, node, turn);
      }
    }
    if (rulesVersion != situation.rules().version()) {
      rulesVersion = situation.rules().version();
      book.rulesChanged(turn);
    }
    return turn.gaps;
  }

  private final class Turn implements PeerBook.Entry {
    final List<Gap> gaps = new ArrayList<>();
    private final Situation situation;
    private final long checkedThrough;

    Turn(Situation situation, long checkedThrough) {
      this.situation = situation;
      this.checkedThrough = checkedThrough;
    }

    @Override
    public long time() {
      return situation.rosterTime();
    }

    @Override
    public long checkedThrough() {
      return checkedThrough;
    }

    @Override
    public @Nullable NodeState node(int id) {
      return nodes.get(id);
    }

    @Override
    public Set<String> openLosses() {
      return open;
    }

    @Override
    public List<String> rulesSince(long time) {
      return List.copyOf(situation.rules().concernedBy(time, Long.MAX_VALUE).keySet());
    }

    @Override
    public String digest(String peer) {
      return Ids.of(peer);
    }

    @Override
    public void state(Gap gap) {
      gaps.add(gap);
      if (gap.to() == null) {
        open.add(gap.id());
      } else {
        open.remove(gap.id());
      }
    }

    @Override
    public void store(String name, @Nullable KnownPeer peer) {}
  }
}
