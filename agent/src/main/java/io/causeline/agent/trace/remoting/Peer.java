package io.causeline.agent.trace.remoting;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Reflect;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One run of a remote actor system, and whether its frames show that it is monitored. A peer is
 * present from its first handshake until every actor system of this JVM that is associated with it
 * has removed it, quarantined it or seen it replaced by a new run.
 */
public final class Peer {
  /** Artery's frames hold at least 32 KiB, so one below this size had room for a stamp. */
  private static final int SURELY_ROOM_BYTES = 32 * 1024 - 64;

  private static final int UNHEARD = -1;
  private static final Map<Long, Peer> BY_UID = new ConcurrentHashMap<>();

  /** What the frames of a peer have said of it before this node was registered. */
  private record Claim(int tag, int node) {}

  private static final Map<Peer, Claim> CLAIMS = new ConcurrentHashMap<>();

  private final long uid;
  private volatile int node = UNHEARD;

  /** That of the cluster of monitors in which it is this node. */
  private volatile int tag;

  /** Null before the handshake. */
  private @Nullable String name;

  /** The local actor systems whose association with this peer is open. */
  private final Set<Object> systems = Collections.newSetFromMap(new WeakHashMap<>());

  private boolean reported;
  private boolean removedForGood;
  private boolean wasLeft;

  private Peer(long uid) {
    this.uid = uid;
  }

  /** Notes a frame from a peer, and puts its stamp on {@code envelope}. */
  public static void heard(
      @Nullable Object association, long uid, ByteBuffer frame, Carrier envelope) {
    // Until this node is registered its tag is 0, and it can read no stamp.
    int tag = Node.recorder().clusterTag();
    int node = StampEntry.read(frame, tag, envelope);
    if (node == StampEntry.NO_NODE && frame.limit() > SURELY_ROOM_BYTES) {
      return;
    }
    Peer peer =
        association instanceof Holder holder
                && holder.causelineHeld() instanceof Peer held
                && held.uid == uid
            ? held
            : BY_UID.computeIfAbsent(uid, Peer::new);
    if (tag == 0 && peer.node == UNHEARD && StampEntry.tagOf(frame) != 0) {
      peer.awaitOwnTag(frame);
    } else if (peer.node != node && !(tag == 0 && peer.isStillMonitored(frame))) {
      peer.identify(tag, node);
    }
  }

  private void identify(int ownTag, int asNode) {
    if (asNode != StampEntry.NO_NODE) {
      Links.named(uid, asNode);
    }
    tag = ownTag;
    node = asNode;
    report();
  }

  /** The peer has an agent. Only this node's tag will tell whether they share their monitors. */
  private void awaitOwnTag(ByteBuffer frame) {
    int theirs = StampEntry.tagOf(frame);
    CLAIMS.put(this, new Claim(theirs, StampEntry.read(frame, theirs, new OwnCarrier())));
    Node.recorder().afterRegistering(Peer::settleClaims);
    settleClaims();
  }

  private static void settleClaims() {
    int tag = Node.recorder().clusterTag();
    if (tag == 0) {
      return;
    }
    for (Peer peer : List.copyOf(CLAIMS.keySet())) {
      Claim claim = CLAIMS.remove(peer);
      if (claim != null && peer.node == UNHEARD) {
        peer.identify(tag, claim.tag == tag ? claim.node : StampEntry.NO_NODE);
        peer.reportIfItWent();
      }
    }
  }

  private synchronized void reportIfItWent() {
    if (node == StampEntry.NO_NODE && name != null && !reported) {
      Node.recorder().unmonitoredPeer(name, true);
      if (wasLeft) {
        Node.recorder().lostSightOfPeer(name);
      } else {
        Node.recorder().unmonitoredPeer(name, false);
      }
    }
  }

  /** While this node registers anew, its peers have not changed. */
  private boolean isStillMonitored(ByteBuffer frame) {
    return StampEntry.read(frame, tag, new OwnCarrier()) == node;
  }

  /** Notes a handshake, which is all that a peer that only receives may ever send. */
  public static synchronized void associated(
      Object system, Holder association, long uid, String address) {
    Peer earlier = (Peer) association.causelineHeld();
    if (earlier != null && earlier.uid == uid) {
      return;
    }
    Links.opened(system, uid);
    if (earlier != null) {
      quarantined(system, earlier.uid);
    }
    Peer peer = BY_UID.computeIfAbsent(uid, Peer::new);
    association.causelineHold(peer);
    peer.introduce(system, address + "#" + uid);
  }

  /** Notes that a local system will take nothing more from this run of the peer. */
  public static synchronized void quarantined(Object system, long uid) {
    Links.closed(system, uid);
    Peer peer = BY_UID.get(uid);
    if (peer != null && peer.end(system)) {
      peer.reportGone();
    }
  }

  /**
   * Notes that the peer is no longer in a local system's view of the cluster.
   *
   * @param forGood whether the cluster has removed it, as against this node losing sight of it
   */
  public static synchronized void removed(Object system, long uid, boolean forGood) {
    if (forGood) {
      Links.removed(uid);
    }
    Peer peer = BY_UID.get(uid);
    if (peer != null) {
      peer.removedForGood |= forGood;
      if (peer.end(system)) {
        BY_UID.remove(uid);
        peer.reportGone();
      }
    }
  }

  /** Notes that a local system is leaving its cluster, in which the peer may stay. */
  public static synchronized void left(Object system, long uid) {
    Peer peer = BY_UID.get(uid);
    if (peer != null) {
      peer.leave(system);
    }
    removed(system, uid, false);
  }

  private synchronized void leave(Object system) {
    systems.remove(system);
    wasLeft = !isPresent();
    if (wasLeft && reported && name != null) {
      reported = false;
      Node.recorder().lostSightOfPeer(name);
    }
  }

  /** A node is a JVM, which may have other actor systems that are still in touch with this one. */
  private void reportGone() {
    if (removedForGood
        && node > StampEntry.NO_NODE
        && node != Node.recorder().nodeId()
        && BY_UID.values().stream().noneMatch(other -> other.node == node && other.isPresent())) {
      Node.recorder().peerGone(node);
    }
  }

  private synchronized boolean isPresent() {
    systems.removeIf(system -> (Boolean) Reflect.call(system, "whenTerminated", "isCompleted"));
    return !systems.isEmpty();
  }

  private synchronized void introduce(Object system, String address) {
    name = address;
    // Artery forgets an idle quarantine, after which the same run can come back.
    systems.add(system);
    report();
  }

  /** Returns whether no association is left open. */
  private synchronized boolean end(Object system) {
    systems.remove(system);
    boolean present = isPresent();
    report();
    return !present;
  }

  private synchronized void report() {
    boolean unmonitored = node == StampEntry.NO_NODE && !systems.isEmpty();
    if (name != null && unmonitored != reported) {
      reported = unmonitored;
      Node.recorder().unmonitoredPeer(name, unmonitored);
    }
  }
}
