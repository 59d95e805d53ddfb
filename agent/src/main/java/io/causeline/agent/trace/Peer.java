package io.causeline.agent.trace;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One run of a remote actor system, and whether its messages show that it is monitored. */
public final class Peer {
  /** Artery's frames hold at least 32 KiB, so one below this size had room for a stamp. */
  private static final int SURELY_ROOM_BYTES = 32 * 1024 - 64;

  private static final int UNHEARD = -1;
  private static final Map<Long, Peer> BY_UID = new ConcurrentHashMap<>();

  private final long uid;
  private final String name;
  private volatile int node = UNHEARD;
  private volatile boolean ended;

  private Peer(long uid, Object association) {
    this.uid = uid;
    this.name = Reflect.call(association, "remoteAddress") + "#" + uid;
  }

  /** Notes a frame from a peer, and the node that its stamp entry named, if it had one. */
  public static void heard(Holder association, long uid, int node, int frameBytes) {
    if (node == StampEntry.NO_NODE && frameBytes > SURELY_ROOM_BYTES) {
      return;
    }
    Peer peer = (Peer) association.causelineHeld();
    if (peer == null || peer.uid != uid) {
      peer = BY_UID.computeIfAbsent(uid, unused -> new Peer(uid, association));
      association.causelineHold(peer);
    }
    if (peer.node != node) {
      peer.became(node);
    }
  }

  /** Notes that nothing more will be taken from this run of the peer. */
  public static void quarantined(long uid) {
    Peer peer = BY_UID.get(uid);
    if (peer != null) {
      peer.end();
    }
  }

  /** Notes that the peer has been removed from the application's cluster. */
  public static void removed(long uid) {
    Peer peer = BY_UID.remove(uid);
    if (peer != null) {
      peer.end();
      if (peer.node > StampEntry.NO_NODE) {
        Node.recorder().peerGone(peer.node);
      }
    }
  }

  private synchronized void became(int sender) {
    boolean wasUnmonitored = node == StampEntry.NO_NODE;
    node = sender;
    if (!ended && wasUnmonitored != (sender == StampEntry.NO_NODE)) {
      Node.recorder().unmonitoredPeer(name, !wasUnmonitored);
    }
  }

  private synchronized void end() {
    if (!ended && node == StampEntry.NO_NODE) {
      Node.recorder().unmonitoredPeer(name, false);
    }
    ended = true;
  }
}
