package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Groups;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Reduces what a slice's nodes say of their peers to a few announcements for each node. */
final class TieAnnouncements {
  /** The nodes whose pieces the slice lacks. They are added before any header. */
  final IntSet missing = new IntOpenHashSet();

  private final List<Announcement> words = new ArrayList<>();
  private final Groups groups = new Groups();
  private final IntSet hosts = new IntOpenHashSet(0);

  /** The ids that are tied to the next one. A run that many nodes name is then walked only once. */
  private final BitSet tiedToNext = new BitSet();

  private final Int2LongMap partedBy = new Int2LongLinkedOpenHashMap(0);
  private final IntSet removed = new IntOpenHashSet(0);
  private NodeRanges silent = NodeRanges.NONE;
  private long tiedAt = Long.MAX_VALUE;

  /** Takes the missing nodes that have no announcement of their own. */
  void addSilent(NodeRanges nodes) {
    silent = nodes;
    nodes.ids().forEach(missing::add);
  }

  NodeRanges removedSilent() {
    return NodeRanges.of(removed.intStream().filter(silent::contains));
  }

  void add(BatchHeader header, Notice notice) {
    int node = header.node();
    if (notice instanceof Notice.Ties ties) {
      List.of(ties.inTouch(), ties.parted(), ties.removed()).forEach(peers -> tie(header, peers));
      if (ties.hostsEntities()) {
        hosts.add(node);
      }
      missing.intStream().filter(ties.removed()::contains).forEach(peer -> part(peer, 0, true));
      words.add(
          announcement(
              Announcement.Kind.TIES_SAID, node, 0, touches(header, ties.inTouch()) ? 1 : 0));
    } else if (notice instanceof Notice.Associated news) {
      tie(header, news.peers());
      if (touches(header, news.peers())) {
        words.add(announcement(Announcement.Kind.IN_TOUCH, node, 0, 0));
      }
    } else if (notice instanceof Notice.Parted parted && missing.contains(parted.peer())) {
      part(parted.peer(), parted.by(), parted.removed());
    }
  }

  private void tie(BatchHeader header, NodeRanges peers) {
    tiedAt = Math.min(tiedAt, header.since());
    for (int run = 0; run < peers.runs(); run++) {
      int first = peers.firstOf(run);
      int last = peers.lastOf(run);
      groups.tie(header.node(), first);
      for (int id = tiedToNext.nextClearBit(first); id < last; id = tiedToNext.nextClearBit(id)) {
        groups.tie(id, id + 1);
        tiedToNext.set(id);
      }
    }
  }

  private void part(int peer, long by, boolean isRemoved) {
    partedBy.mergeLong(peer, by, Math::max);
    if (isRemoved) {
      removed.add(peer);
    }
  }

  /** Whether one of these peers is missing, and the batch tells of no parting from it. */
  private boolean touches(BatchHeader header, NodeRanges peers) {
    IntSet left = IntOpenHashSet.toSet(missing.intStream().filter(peers::contains));
    for (Notice notice : header.notices()) {
      if (notice instanceof Notice.Parted parted) {
        left.remove(parted.peer());
      }
    }
    return !left.isEmpty();
  }

  void addTo(List<Announcement> all) {
    all.addAll(words);
    // One announcement for each node says as much as all its associations do.
    for (int node : groups.followers()) {
      all.add(announcement(Announcement.Kind.TIED, node, tiedAt, groups.of(node)));
    }
    hosts
        .intStream()
        .map(groups::of)
        .distinct()
        .forEach(node -> all.add(announcement(Announcement.Kind.HOSTS, node, tiedAt, 0)));
    partedBy
        .int2LongEntrySet()
        .removeIf(it -> it.getLongValue() == 0 && silent.contains(it.getIntKey()));
    for (int peer : partedBy.keySet()) {
      all.add(
          announcement(
              Announcement.Kind.PARTED, peer, partedBy.get(peer), removed.contains(peer) ? 1 : 0));
    }
  }

  private static Announcement announcement(
      Announcement.Kind kind, int node, long time, long number) {
    return new Announcement(kind, node, time, time, "", "", number, List.of());
  }
}
