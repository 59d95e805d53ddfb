package io.causeline.engine.gap;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.protocol.Announcement;
import java.util.HashMap;
import java.util.Map;

/** Keeps up the gap of a peer with no agent through times in which no node can declare it. */
final class UnmonitoredPeers {
  private final DeclaredLosses declared;

  /** By node, its latest word, or the hole that has followed it. */
  private final Map<Integer, Announcement> latest = new HashMap<>();

  private long lastWordAt;

  UnmonitoredPeers(DeclaredLosses declared) {
    this.declared = declared;
  }

  void add(Announcement word) {
    // The reason names one run of the peer, so that has run ever since it was last declared.
    Long before = declared.lastDeclared(Reason.of(word.lossCause()));
    long from = before == null ? word.from() : Math.min(before, word.from());
    declared.add(Loss.PEER, Reason.of(word.lossCause()), null, from, word.to());
    if (word.to() > lastWordAt + Timing.RETRY) {
      lastWordAt = word.to();
      // A node that is heard knows better than one that has fallen silent.
      latest.values().removeIf(other -> other.from() < word.from() - Timing.RETRY);
    }
    latest.put(word.node(), word);
  }

  boolean wereNamedBy(int node) {
    return latest.containsKey(node);
  }

  /** A node that falls silent has not seen its peer go. */
  void addHole(Announcement hole) {
    Announcement word = latest.get(hole.node());
    if (word != null && hole.from() <= word.to() + Timing.RETRY) {
      long to = Math.max(word.to(), hole.to());
      declared.add(Loss.PEER, Reason.of(word.lossCause()), null, hole.from(), to);
      latest.put(
          word.node(),
          Announcement.of(word.kind(), word.node(), word.from(), to, word.lossCause()));
    }
  }
}
