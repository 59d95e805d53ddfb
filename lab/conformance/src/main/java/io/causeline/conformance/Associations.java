package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.BatchWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What one node says of the nodes that it has talked to. It says each as late as it may. */
final class Associations {
  private final Map<Integer, Long> since = new TreeMap<>();
  private final Recording recording;
  private final int node;
  private boolean hostsEntities;
  private final Systems systems;
  private final Removal removal;
  private int peersTold = -1;
  private long toldThrough;
  private boolean repeatsParting;

  Associations(Recording recording, int node, Systems systems, Removal removal) {
    this.recording = recording;
    this.node = node;
    this.systems = systems;
    this.removal = removal;
    for (int receiver = 1; receiver <= recording.nodes.size(); receiver++) {
      for (Entry entry : recording.nodes.get(receiver - 1)) {
        int sender = Stamp.isRecord(entry.cause) ? Stamp.node(entry.cause) : receiver;
        if (sender != receiver && receiver == node) {
          since.merge(sender, entry.clock, Math::min);
        } else if (sender != receiver && sender == node) {
          since.merge(receiver, recording.entry(entry.cause).clock, Math::min);
        }
      }
    }
    // The contract takes a node not to start its very first entity inside a loss.
    hostsEntities = hasEntity(node);
  }

  private boolean hasEntity(int id) {
    return recording.nodes.get(id - 1).stream().anyMatch(Systems::isEntity);
  }

  /**
   * Nodes between which entities move are members of one cluster, and so associated.
   *
   * @param hostsOthers whether it also has entities of its own, which the run leaves out
   */
  void beInCluster(boolean hostsOthers) {
    for (int other = 1; hostsEntities && other <= recording.nodes.size(); other++) {
      if (other != node && hasEntity(other)) {
        since.put(other, 0L);
      }
    }
    hostsEntities |= hostsOthers;
  }

  void tellIfDue(BatchWriter writer, long watermark) {
    int[] peers =
        since.entrySet().stream()
            .filter(peer -> peer.getValue() <= watermark)
            .mapToInt(Map.Entry::getKey)
            .toArray();
    long period = Notice.Ties.REPEAT_MICROS;
    boolean knowsRemoved = since.getOrDefault(removal.node(), Long.MAX_VALUE) <= watermark;
    boolean parted = knowsRemoved && removal.holdsAt(watermark);
    boolean hasJustParted = parted && !removal.holdsAt(toldThrough);
    NodeRanges inTouch =
        NodeRanges.of(IntStream.of(peers).filter(it -> !parted || it != removal.node()));
    if (peersTold < 0 || watermark / period != toldThrough / period || hasJustParted) {
      NodeRanges removed = parted ? NodeRanges.of(IntStream.of(removal.node())) : NodeRanges.NONE;
      writer.notice(new Notice.Ties(inTouch, NodeRanges.NONE, removed, hostsEntities));
      systems.tell(writer);
    } else if (peers.length != peersTold || (!parted && removal.holdsAt(toldThrough))) {
      writer.notice(new Notice.Associated(inTouch));
    }
    if (parted && (hasJustParted || repeatsParting)) {
      writer.notice(new Notice.Parted(removal.node(), removal.from(), true));
      repeatsParting = removal.from() > toldThrough;
    }
    peersTold = peers.length;
    toldThrough = watermark;
  }
}
