package io.causeline.agent.trace.remoting;

import io.causeline.agent.trace.Node;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * The monitored nodes with which a message could pass. A link lasts from a handshake until Artery
 * drops the peer's messages, which may be seconds after the cluster has removed it.
 */
public final class Links {
  private static final Map<Long, Link> BY_UID = new HashMap<>();

  /** To one run of a remote actor system. Its JVM may have others, and may start more. */
  private static final class Link {
    final Set<Object> systems = Collections.newSetFromMap(new WeakHashMap<>());
    int node = StampEntry.NO_NODE;
    boolean removed;
  }

  private Links() {}

  /** Notes the node that a peer's frames name. */
  static synchronized void named(long uid, int node) {
    Link link = BY_UID.computeIfAbsent(uid, unused -> new Link());
    link.node = node;
    if (!link.systems.isEmpty()) {
      report(link);
    }
  }

  static synchronized void opened(Object system, long uid) {
    Link link = BY_UID.computeIfAbsent(uid, unused -> new Link());
    link.systems.add(system);
    report(link);
  }

  static synchronized void closed(Object system, long uid) {
    Link link = BY_UID.get(uid);
    if (link != null && link.systems.remove(system)) {
      reportOrForget(uid, link);
    }
  }

  /** Notes that the peer's cluster has removed it. */
  static synchronized void removed(long uid) {
    Link link = BY_UID.get(uid);
    if (link != null) {
      link.removed = true;
      reportOrForget(uid, link);
    }
  }

  /** Notes that a local actor system has ended, with its remoting. */
  public static synchronized void ended(Object system) {
    List.copyOf(BY_UID.keySet()).forEach(uid -> closed(system, uid));
  }

  private static void reportOrForget(long uid, Link link) {
    report(link);
    if (link.removed && link.systems.isEmpty()) {
      BY_UID.remove(uid);
    }
  }

  private static void report(Link link) {
    if (link.node == StampEntry.NO_NODE) {
      return;
    } else if (BY_UID.values().stream()
        .anyMatch(other -> other.node == link.node && !other.systems.isEmpty())) {
      Node.recorder().associated(link.node);
    } else {
      Node.recorder().parted(link.node, link.removed);
    }
  }
}
