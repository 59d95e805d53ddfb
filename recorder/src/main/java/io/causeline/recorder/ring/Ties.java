package io.causeline.recorder.ring;

import io.causeline.recorder.base.Memory;
import io.causeline.wire.Keys;
import io.causeline.wire.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What could carry an order between this node and others, in its {@link Segment}. With it the
 * monitors can tell that this node's losses do not touch an unrelated node's verdicts.
 */
public final class Ties {
  /** Past so many, former peers are no longer repeated. The monitors have been told of them. */
  private static final int PEERS_MAX = 2048;

  private static final int WATCHED = Segment.TIES;
  private static final int HOSTS_ENTITIES = Segment.TIES + 1;
  private static final int PEERS_EVER = Segment.TIES + 2;
  private static final int PARTINGS_EVER = Segment.TIES + 3;
  private static final int CAN_PERSIST = Segment.TIES + 4;
  private static final int NAMES_EVER = Segment.TIES + 7;
  private static final int PEERS = Segment.TIES + 8;

  /** For each peer 0 while it is in touch, or else a time and these flags. */
  private static final int PARTINGS = PEERS + PEERS_MAX;

  private static final int PARTED = 1;
  private static final int REMOVED = 2;
  private static final int FLAG_BITS = 2;

  /** The codes of {@link Notice.OwnNames}. Past the most, the oldest are no longer repeated. */
  private static final int NAMES = PARTINGS + PEERS_MAX;

  private static final int NAMES_MAX = 512;
  static final int WORDS = NAMES + NAMES_MAX - Segment.TIES;

  private volatile Memory memory;
  private volatile ClusterMembers members;

  // The rest is the sender's.
  private final PeerNews news = new PeerNews();
  private long factsSaid = -1;
  private long peerChangesRead;
  private long memberChangesSaid;
  private long saidThrough;

  /** The period in which a parting last brought a summary forward. */
  private long hastenedIn = -1;

  /** Stands for the time of a parting that came before the node had a clock. */
  private long registeredBy;

  public Ties(Memory memory) {
    this.memory = memory;
    members = new ClusterMembers(memory);
  }

  /** Carries over what can happen before there is an actor system, and so before any peer. */
  public synchronized void moveTo(Memory shared) {
    shared.setVolatile(HOSTS_ENTITIES, memory.getVolatile(HOSTS_ENTITIES));
    shared.setVolatile(WATCHED, memory.getVolatile(WATCHED));
    shared.setVolatile(CAN_PERSIST, memory.getVolatile(CAN_PERSIST));
    memory = shared;
    members = new ClusterMembers(shared);
  }

  public ClusterMembers members() {
    return members;
  }

  public synchronized void watch() {
    memory.setVolatile(WATCHED, 1);
  }

  public synchronized void canPersist() {
    memory.setVolatile(CAN_PERSIST, 1);
  }

  public synchronized void ownName(String name) {
    long code = Keys.code(name);
    long count = memory.getVolatile(NAMES_EVER);
    if (!names(count).contains(code)) {
      memory.setVolatile(NAMES + (int) (count % NAMES_MAX), code);
      memory.setVolatile(NAMES_EVER, count + 1);
    }
  }

  private List<Long> names(long count) {
    return IntStream.range(0, (int) Math.min(count, NAMES_MAX))
        .mapToObj(at -> memory.getVolatile(NAMES + at))
        .toList();
  }

  public boolean hasPersistence() {
    return memory.getVolatile(CAN_PERSIST) != 0;
  }

  public void hostEntity() {
    if (memory.getVolatile(HOSTS_ENTITIES) == 0) {
      synchronized (this) {
        memory.setVolatile(HOSTS_ENTITIES, 1);
      }
    }
  }

  public synchronized void associate(int node) {
    setParting(placeOf(node), 0);
  }

  /** The time is 0 if the node has no clock. */
  public synchronized void part(int node, long time, boolean removed) {
    int at = placeOf(node);
    long known = memory.getVolatile(PARTINGS + at);
    setParting(at, (known != 0 ? known : time << FLAG_BITS | PARTED) | (removed ? REMOVED : 0));
  }

  private void setParting(int at, long word) {
    if (memory.getVolatile(PARTINGS + at) != word) {
      memory.setVolatile(PARTINGS + at, word);
      memory.setVolatile(PARTINGS_EVER, memory.getVolatile(PARTINGS_EVER) + 1);
    }
  }

  /** Adds the peer if it is new. */
  private int placeOf(int node) {
    long count = memory.getVolatile(PEERS_EVER);
    for (int at = 0; at < Math.min(count, PEERS_MAX); at++) {
      if (memory.getVolatile(PEERS + at) == node) {
        return at;
      }
    }
    for (int passed = 0; count >= PEERS_MAX && passed < PEERS_MAX && isInTouch(count); passed++) {
      count++;
    }
    int at = (int) (count % PEERS_MAX);
    memory.setVolatile(PARTINGS + at, 0);
    memory.setVolatile(PEERS + at, node);
    memory.setVolatile(PEERS_EVER, count + 1);
    return at;
  }

  private boolean isInTouch(long count) {
    return memory.getVolatile(PARTINGS + (int) (count % PEERS_MAX)) == 0;
  }

  public static long timeOf(long parting) {
    return parting >>> FLAG_BITS;
  }

  public static boolean isRemoval(long parting) {
    return (parting & REMOVED) != 0;
  }

  /** Returns whether there is a new parting. */
  private boolean readPeers(long count) {
    boolean parted = false;
    for (int at = 0; at < Math.min(count, PEERS_MAX); at++) {
      int peer = (int) memory.getVolatile(PEERS + at);
      parted |= news.note(at, peer, memory.getVolatile(PARTINGS + at), registeredBy);
    }
    return parted;
  }

  /** For the sender: what the batch with this watermark must say. */
  public List<Notice> take(long watermark, boolean last) {
    long since = saidThrough + 1;
    long period = watermark / Notice.Ties.REPEAT_MICROS;
    boolean periodIsNew = period != saidThrough / Notice.Ties.REPEAT_MICROS;
    saidThrough = watermark;
    long count = memory.getVolatile(PEERS_EVER);
    long peerChanges = count + memory.getVolatile(PARTINGS_EVER);
    long memberChanges = members.changes();
    long hosts = memory.getVolatile(HOSTS_ENTITIES);
    long canPersist = memory.getVolatile(CAN_PERSIST);
    long names = memory.getVolatile(NAMES_EVER);
    boolean sumsUp = periodIsNew || last || hosts + canPersist + names != factsSaid;
    boolean hasNews =
        peerChanges != peerChangesRead
            || memberChanges != memberChangesSaid
            || news.hasFreshPartings();
    if (memory.getVolatile(WATCHED) == 0 || !(sumsUp || hasNews)) {
      return List.of();
    }
    registeredBy = registeredBy != 0 ? registeredBy : watermark + Notice.Ties.REPEAT_MICROS;
    // A dead peer is cut off only by a summary. In a deploy, not every parting needs one at once.
    if (peerChanges != peerChangesRead && readPeers(count) && hastenedIn != period) {
      hastenedIn = period;
      sumsUp = true;
    }
    List<Notice> notices = new ArrayList<>();
    if (sumsUp) {
      notices.add(news.summary(hosts != 0));
    }
    if (sumsUp || memberChanges != memberChangesSaid) {
      notices.addAll(members.notices());
    }
    news.addChanges(since, notices);
    factsSaid = hosts + canPersist + names;
    peerChangesRead = peerChanges;
    memberChangesSaid = memberChanges;
    if (sumsUp && canPersist != 0) {
      notices.add(new Notice.CanPersist());
    }
    if (sumsUp && names != 0) {
      notices.add(new Notice.OwnNames(names(names)));
    }
    return notices;
  }
}
