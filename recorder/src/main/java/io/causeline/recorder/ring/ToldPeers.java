package io.causeline.recorder.ring;

import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.Notice.Peer.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** What one node's batches have said of its peers with no agent, and what the next must say. */
final class ToldPeers {
  private NavigableSet<String> present = new TreeSet<>();
  private final List<Notice.Peer> untold = new ArrayList<>();

  /**
   * Takes all that the {@link PeerSlots} hold, dated as early as they can be. The sender may have
   * been paused, so a peer that went may have been there until {@code now}.
   */
  void update(List<Notice.Peer> slots, long now) {
    NavigableSet<String> before = present;
    present = new TreeSet<>();
    for (Notice.Peer slot : slots) {
      if (slot.change() == Change.MET
          && present.add(slot.name())
          && !before.contains(slot.name())) {
        untold.add(slot);
      }
    }
    // A peer that went and came back has two slots.
    for (Notice.Peer slot : slots) {
      if (present.contains(slot.name())) {
        continue;
      }
      if (!before.contains(slot.name())) {
        untold.add(new Notice.Peer(slot.name(), Change.MET, slot.at()));
      }
      untold.add(
          slot.change() == Change.WENT ? new Notice.Peer(slot.name(), Change.WENT, now) : slot);
    }
  }

  void repeat(List<Notice.Peer> dropped) {
    untold.addAll(dropped);
  }

  void tell(long from, long to, List<Notice> notices) {
    if (!present.isEmpty() || !untold.isEmpty()) {
      String name = present.isEmpty() ? untold.get(0).name() : present.first();
      notices.add(new Notice.Loss(from, to, Notice.Scope.PEER, LossCause.peerWithoutAgent(name)));
      notices.addAll(untold);
      untold.clear();
    }
  }
}
