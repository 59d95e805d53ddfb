package io.causeline.recorder;

import io.causeline.wire.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What could carry an order between this node and others, in its {@link Segment}. With it the
 * monitors can tell that this node's losses do not touch an unrelated node's verdicts.
 */
final class Ties {
  /** Past so many the oldest are no longer repeated. The monitors have been told of them. */
  private static final int PEERS_MAX = 2048;

  private static final int WATCHED = Segment.TIES;
  private static final int HOSTS_ENTITIES = Segment.TIES + 1;
  private static final int PEERS_EVER = Segment.TIES + 2;
  private static final int PEERS = Segment.TIES + 8;
  static final int WORDS = PEERS + PEERS_MAX - Segment.TIES;

  private volatile Memory memory;
  private volatile ClusterMembers members;

  private long changesSaid = -1;
  private long periodSaid;

  Ties(Memory memory) {
    this.memory = memory;
    members = new ClusterMembers(memory);
  }

  /** Carries over what can happen before there is an actor system, and so before any peer. */
  synchronized void moveTo(Memory shared) {
    shared.setVolatile(HOSTS_ENTITIES, memory.getVolatile(HOSTS_ENTITIES));
    shared.setVolatile(WATCHED, memory.getVolatile(WATCHED));
    memory = shared;
    members = new ClusterMembers(shared);
  }

  ClusterMembers members() {
    return members;
  }

  synchronized void watch() {
    memory.setVolatile(WATCHED, 1);
  }

  void hostEntity() {
    if (memory.getVolatile(HOSTS_ENTITIES) == 0) {
      synchronized (this) {
        memory.setVolatile(HOSTS_ENTITIES, 1);
      }
    }
  }

  synchronized void associate(int node) {
    long count = memory.getVolatile(PEERS_EVER);
    if (peers(count).noneMatch(peer -> peer == node)) {
      memory.setVolatile(PEERS + (int) (count % PEERS_MAX), node);
      memory.setVolatile(PEERS_EVER, count + 1);
    }
  }

  private IntStream peers(long count) {
    return IntStream.range(0, (int) Math.min(count, PEERS_MAX))
        .map(at -> (int) memory.getVolatile(PEERS + at));
  }

  /** For the sender: what the batch with this watermark must say. */
  List<Notice> take(long watermark, boolean last) {
    long count = memory.getVolatile(PEERS_EVER);
    long hosts = memory.getVolatile(HOSTS_ENTITIES);
    long changes = count + hosts + members.changes();
    long period = watermark / Notice.Ties.REPEAT_MICROS;
    if (memory.getVolatile(WATCHED) == 0
        || (changes == changesSaid && period == periodSaid && !last)) {
      return List.of();
    }
    changesSaid = changes;
    periodSaid = period;
    List<Notice> notices = new ArrayList<>();
    notices.add(new Notice.Ties(peers(count).sorted().toArray(), hosts != 0));
    notices.addAll(members.notices());
    return notices;
  }
}
