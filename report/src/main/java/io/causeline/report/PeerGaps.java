package io.causeline.report;

import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The gaps of the {@link PeerBook}. Peers that went out of sight together share an open gap, which
 * names one of them. Its id begins with that peer's digest.
 */
public final class PeerGaps {
  public static final String PREFIX = Gap.DECLARED_LOSS + "peer-";

  /** For the clocks' errors, and for the time between two words of a node. */
  public static final long MARGIN_MICROS = 1_000_000;

  private PeerGaps() {}

  /** How the ids of one peer's open gaps begin. */
  public static String idPrefix(String digest) {
    return PREFIX + digest + "-";
  }

  /** What closes a peer's open gaps, once an operator says that it is gone. */
  public static List<Gap> closed(String digest, Set<String> open, long now) {
    return open.stream()
        .filter(id -> id.startsWith(idPrefix(digest)))
        .map(id -> closed(id, now))
        .toList();
  }

  /** An open gap concerns new rules too. */
  static void takeInRules(PeerBook.Entry entry) {
    for (String id : open(entry)) {
      entry.state(gap(id, entry.rulesSince(entry.time()), entry.time(), null, ""));
    }
  }

  /** For a time that only a silent node has told of. */
  static void stateUnheard(String peer, long from, long to, PeerBook.Entry entry) {
    String id = Gap.DECLARED_LOSS + "unheard-" + entry.digest(peer) + "-" + from;
    String reason = "peer " + peer + " has no agent, and a node that knew it was silent";
    stateNew(id, from, Times.instant(to + MARGIN_MICROS), reason, entry);
  }

  /** Opens and closes gaps, so that just the unwatched peers have one. */
  static void follow(Collection<KnownPeer> peers, PeerBook.Entry entry) {
    List<String> open = open(entry);
    Map<String, KnownPeer> byPrefix = new LinkedHashMap<>();
    peers.stream()
        .filter(peer -> !open.isEmpty() || peer.unwatchedSince() != 0)
        .forEach(peer -> byPrefix.put(idPrefix(entry.digest(peer.name())), peer));
    Set<Long> covered = new HashSet<>();
    for (String id : open) {
      String[] parts = id.substring(PREFIX.length()).split("-", -1);
      KnownPeer peer = byPrefix.get(idPrefix(parts[0]));
      if (peer != null && peer.unwatchedSince() != 0) {
        covered.add(peer.unwatchedSince());
      } else if (peer != null && peer.goneAt() != 0) {
        entry.state(closed(id, Math.max(peer.goneAt(), peer.knownAt()) + MARGIN_MICROS));
      } else if (peer != null || hasReturned(parts, entry)) {
        entry.state(closed(id, entry.time()));
      }
    }
    byPrefix.forEach(
        (prefix, peer) -> {
          if (peer.unwatchedSince() != 0 && covered.add(peer.unwatchedSince())) {
            String id = prefix + "0-" + peer.unwatchedSince() + "-" + entry.time();
            stateNew(id, peer.unwatchedSince(), null, reason(peer, peers), entry);
          }
        });
  }

  /** The peers for which these open gaps stand. */
  static List<KnownPeer> under(List<Gap> gaps, Collection<KnownPeer> peers, PeerBook.Entry entry) {
    List<String> ids = gaps.stream().map(Gap::id).filter(entry.openLosses()::contains).toList();
    return peers.stream()
        .filter(peer -> peer.unwatchedSince() != 0)
        .filter(
            peer -> ids.stream().anyMatch(id -> id.startsWith(idPrefix(entry.digest(peer.name())))))
        .flatMap(peer -> lostWith(peer, peers).stream())
        .toList();
  }

  private static List<KnownPeer> lostWith(KnownPeer peer, Collection<KnownPeer> peers) {
    return peers.stream().filter(it -> it.unwatchedSince() == peer.unwatchedSince()).toList();
  }

  /** A gap from before the book was kept names the silent node whose return ends it. */
  private static boolean hasReturned(String[] idParts, PeerBook.Entry entry) {
    NodeState node = idParts.length == 3 ? entry.node(Integer.parseInt(idParts[1])) : null;
    return node != null
        && node.status() == NodeState.Status.LIVE
        && node.since() > Long.parseLong(idParts[2]);
  }

  private static String reason(KnownPeer peer, Collection<KnownPeer> peers) {
    int others = lostWith(peer, peers).size() - 1;
    return "a peer with no agent may run on unseen%s; once all such have stopped, run 'causeline nodes gone %s'"
        .formatted(others == 0 ? "" : ", and so may " + others + " more", peer.name());
  }

  private static List<String> open(PeerBook.Entry entry) {
    return entry.openLosses().stream().filter(id -> id.startsWith(PREFIX)).sorted().toList();
  }

  private static void stateNew(
      String id, long since, @Nullable Instant to, String reason, PeerBook.Entry entry) {
    long from = since - MARGIN_MICROS;
    List<String> rules = entry.rulesSince(from);
    if (!rules.isEmpty()) {
      entry.state(gap(id, rules, from, to, reason).causedBy(Cause.PEER_WITHOUT_AGENT));
    }
  }

  /** The ledger keeps all else of a gap as it was. */
  private static Gap closed(String id, long at) {
    return gap(id, List.of(), at, Times.instant(at), "");
  }

  private static Gap gap(
      String id, List<String> rules, long from, @Nullable Instant to, String reason) {
    return new Gap(id, rules, Times.instant(from), to, reason, null, null, null, List.of());
  }
}
