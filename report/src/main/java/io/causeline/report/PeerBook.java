package io.causeline.report;

import io.causeline.report.NodeState.Status;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's list of the peers with no agent, and of the nodes that know each. A live node
 * declares its peers in its batches. All other time of a peer gets its gap here, in the entry that
 * brings the news, so that gap depends on no slice being read.
 */
public final class PeerBook {
  /** While a node knows a peer, its intake tells the ledger so this often. */
  public static final long REPEAT_MICROS = 3_000_000;

  /** All who know a peer see it go within this time. One who knows it for longer is believed. */
  private static final long PARTING_MICROS = 7_000_000;

  /** Late words of a peer that went within this time need no second gap. */
  private static final long KEPT_MICROS = 600_000_000;

  /** The rest of the ledger, during one command. */
  public interface Entry {
    long time();

    long checkedThrough();

    @Nullable NodeState node(int id);

    /** The ids of the open gaps of declared losses. */
    Set<String> openLosses();

    /** The names of the rules that may have been on since a time. */
    List<String> rulesSince(long time);

    /** What stands for a peer in the ids of its gaps. */
    String digest(String peer);

    void state(Gap gap);

    /** Null deletes it. */
    void store(String name, @Nullable KnownPeer peer);
  }

  private final Map<String, KnownPeer> byName = new TreeMap<>();
  private @Nullable Set<Integer> knowers;
  private boolean changed;

  public PeerBook(Collection<KnownPeer> stored) {
    stored.forEach(peer -> byName.put(peer.name(), peer));
  }

  /** The nodes that know any. */
  public Set<Integer> knowers() {
    if (knowers == null) {
      knowers =
          byName.values().stream()
              .flatMap(peer -> peer.knowers().stream())
              .collect(Collectors.toUnmodifiableSet());
    }
    return knowers;
  }

  /** Since when some peer has had no live node that knows it, or 0. */
  public long unwatchedSince() {
    return byName.values().stream()
        .mapToLong(KnownPeer::unwatchedSince)
        .filter(since -> since != 0)
        .min()
        .orElse(0);
  }

  /** Takes a node's news in the order of its batches. They may come again from an earlier one. */
  public void note(PeerNews news, Entry entry) {
    int node = news.node();
    for (PeerNews.Change change : news.changes()) {
      KnownPeer peer = meet(change.peer(), node, change.at(), entry);
      if (change.kind() == PeerNews.Kind.WENT) {
        part(peer, node, change.at(), entry);
      } else if (change.kind() == PeerNews.Kind.LEFT_BEHIND) {
        keep(peer.without(node, change.at()), change.at(), entry);
      }
    }
    // Batches with changes can be lost.
    String least = news.least();
    if (!least.isEmpty() && news.changes().stream().noneMatch(it -> it.peer().equals(least))) {
      meet(least, node, news.at(), entry);
    }
    for (KnownPeer peer : knownTo(node)) {
      if (news.at() < peer.metAt()) {
        continue;
      }
      if (least.isEmpty() || peer.name().compareTo(least) < 0) {
        part(peer, node, news.at(), entry);
      } else {
        meet(peer.name(), node, news.at(), entry);
      }
    }
    NodeState state = entry.node(node);
    if (state == null || hasEnded(state)) {
      knownTo(node).forEach(peer -> keep(peer.without(node, news.at()), news.at(), entry));
    }
    finish(entry);
  }

  /** Call it once the entry has the node's new status. */
  public void follow(NodeState before, NodeState after, Entry entry) {
    boolean wasSilent =
        before.status() == Status.SILENT || (before.isLate() && after.status() == Status.GONE);
    long heardThrough = wasSilent ? before.unheardSince() : after.since();
    // A killed node ends when it is found, which may be well after its last word.
    long blindSince =
        after.status() == Status.GONE
            ? Math.min(heardThrough, Math.max(before.since(), entry.checkedThrough()))
            : heardThrough;
    for (KnownPeer peer : knownTo(after.id())) {
      keep(hasEnded(after) ? peer.without(after.id(), heardThrough) : peer, blindSince, entry);
    }
    if (before.status() == Status.LIVE && (wasSilent || after.status() == Status.SILENT)) {
      // Its news may have overtaken this entry, and no slice will wait for those batches.
      byName.values().stream()
          .filter(peer -> peer.metAt() > heardThrough && peer.goneAt() != 0)
          .forEach(peer -> PeerGaps.stateUnheard(peer.name(), peer.metAt(), peer.goneAt(), entry));
    }
    changed = true;
    finish(entry);
  }

  /** An operator's word closes a gap, and so speaks for all the peers that it stands for. */
  public void stopped(List<Gap> closed, Entry entry) {
    for (KnownPeer peer : PeerGaps.under(closed, byName.values(), entry)) {
      keep(peer.withGoneAt(entry.time()), 0, entry);
    }
  }

  /** Takes a peer that was there when checking last moved, with no word of who knew it. */
  public void noteUnwatched(String name, Entry entry) {
    if (!byName.containsKey(name)) {
      long at = entry.checkedThrough();
      keep(new KnownPeer(name, List.of(), 0, at, 0, 0), at, entry);
      finish(entry);
    }
  }

  /** While no rule was on, no gap was opened. */
  public void rulesChanged(Entry entry) {
    PeerGaps.takeInRules(entry);
    PeerGaps.follow(byName.values(), entry);
  }

  private KnownPeer meet(String name, int node, long at, Entry entry) {
    KnownPeer peer = byName.get(name);
    if (peer == null) {
      return keep(new KnownPeer(name, List.of(node), at, at, 0, 0), at, entry);
    }
    boolean isNew = !peer.knowers().contains(node);
    boolean isPastItsEnd = peer.goneAt() != 0 && at > peer.goneAt();
    if (!isLive(node, entry) && at < peer.metAt()) {
      PeerGaps.stateUnheard(name, at, peer.metAt(), entry);
    } else if (!isLive(node, entry) && isPastItsEnd) {
      PeerGaps.stateUnheard(name, peer.goneAt(), at, entry);
    }
    if (isPastItsEnd && (isNew || at > peer.goneAt() + PARTING_MICROS)) {
      return keep(peer.with(node, at).withGoneAt(0), at, entry);
    }
    return isNew || at < peer.metAt() ? keep(peer.with(node, at), at, entry) : peer;
  }

  private void part(KnownPeer peer, int node, long at, Entry entry) {
    if (peer.unwatchedSince() != 0) {
      // It may have been met in this very entry, and its gap must open before it can close.
      finish(entry);
    }
    KnownPeer rest = peer.without(node, at);
    long knownAt = rest.knownAt();
    for (int other : rest.knowers()) {
      NodeState state = entry.node(other);
      long until = state != null && state.status() == Status.SILENT ? state.since() : entry.time();
      knownAt = Math.max(knownAt, until);
    }
    boolean isItsEnd = peer.goneAt() == 0 && at >= knownAt - PARTING_MICROS;
    keep(isItsEnd ? rest.withGoneAt(at) : rest, at, entry);
  }

  /** {@code at} begins the time in which it is unwatched, if it now is. */
  private KnownPeer keep(KnownPeer peer, long at, Entry entry) {
    boolean isUnwatched =
        peer.goneAt() == 0 && peer.knowers().stream().noneMatch(node -> isLive(node, entry));
    long since = peer.unwatchedSince() != 0 ? peer.unwatchedSince() : Math.max(1, at);
    KnownPeer kept = peer.withUnwatchedSince(isUnwatched ? since : 0);
    if (!kept.equals(byName.put(kept.name(), kept))) {
      entry.store(kept.name(), kept);
      knowers = null;
      changed = true;
    }
    return kept;
  }

  private void finish(Entry entry) {
    if (!changed) {
      return;
    }
    changed = false;
    PeerGaps.follow(byName.values(), entry);
    for (KnownPeer peer : List.copyOf(byName.values())) {
      if (peer.goneAt() != 0
          && peer.knowers().isEmpty()
          && peer.goneAt() < entry.time() - KEPT_MICROS) {
        byName.remove(peer.name());
        entry.store(peer.name(), null);
      }
    }
  }

  private List<KnownPeer> knownTo(int node) {
    return byName.values().stream().filter(peer -> peer.knowers().contains(node)).toList();
  }

  private static boolean isLive(int node, Entry entry) {
    NodeState state = entry.node(node);
    return state != null && state.status() == Status.LIVE;
  }

  private static boolean hasEnded(NodeState node) {
    return node.status() == Status.EXITED || node.status() == Status.GONE;
  }
}
