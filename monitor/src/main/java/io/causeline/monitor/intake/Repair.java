package io.causeline.monitor.intake;

import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.log.NodeLog;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.monitor.peer.PeerLinks;
import io.causeline.monitor.peer.PeerMessage;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Peers.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gets the batches that this monitor has missed: from each peer that is ahead, then from the
 * agent's spool. It gives a batch up, which makes a gap, only when none of them has it.
 */
final class Repair {
  /** A batch that a peer has is probably still on its way here for this long. */
  private static final long PATIENCE_MICROS = 150_000;

  private static final long ANSWER_MICROS = 1_000_000;

  /** Long enough for an agent to move to another monitor and send again. */
  private static final long GIVE_UP_MICROS = 4_000_000;

  private static final int FETCHES_MAX = 16;
  private static final int IN_FLIGHT_BATCHES = 4;

  private final BatchLog log;
  private final Peers peers;
  private final PeerLinks links;
  private final Spools spools;
  private final Counters counters;
  private final Map<Integer, Hole> holes = new HashMap<>();
  private final ArrayDeque<Hole> due = new ArrayDeque<>();
  private int fetches;
  private long needsFrom;

  /** The agents that are connected to this monitor. */
  interface Spools {
    /** Asks the node's agent to send again, if it is connected here. */
    void resend(int node, long from);

    /** The first batch that the node's agent may still have; 0 if it is not connected here. */
    long oldest(int node);
  }

  /** The first batch that is missing of one node. */
  private static final class Hole {
    final NodeLog node;
    long number = -1;
    long since;
    boolean urgent;
    final Set<String> lacking = new HashSet<>();

    /** No peer that was asked has anything in {@code number..lackedTo-1}. */
    long lackedTo;

    @Nullable String asked;
    long askedAt;
    long agentAskedAt;
    int attempts;

    Hole(NodeLog node) {
      this.node = node;
    }
  }

  Repair(BatchLog log, Peers peers, PeerLinks links, Spools spools, Counters counters) {
    this.log = log;
    this.peers = peers;
    this.links = links;
    this.spools = spools;
    this.counters = counters;
  }

  /** Looks for what is missing. Batches from before {@code notBefore} are not worth fetching. */
  void tick(long now, long notBefore) {
    needsFrom = notBefore;
    List<Peer> live = peers.live();
    List<Hole> open = new ArrayList<>();
    fetches = 0;
    for (NodeLog node : log.nodes()) {
      if (Peers.furthest(live, node.node()) <= node.next() && node.from(node.next()) == null) {
        holes.remove(node.node());
        continue;
      }
      Hole hole = holes.computeIfAbsent(node.node(), unused -> new Hole(node));
      follow(hole, now);
      if (hole.asked != null && now - hole.askedAt > ANSWER_MICROS) {
        hole.asked = null;
      }
      if (hole.asked != null) {
        fetches++;
      } else if (hole.urgent || now - hole.since >= PATIENCE_MICROS) {
        open.add(hole);
      }
    }
    // Oldest first, because the engine is fed in time order.
    open.sort(Comparator.comparingLong(hole -> hole.node.watermark()));
    due.clear();
    due.addAll(open);
    work(now, live);
  }

  void served(String peer, PeerMessage.Served served, long now) {
    Hole hole = holes.get(served.node());
    if (hole == null || !peer.equals(hole.asked)) {
      return;
    }
    hole.asked = null;
    fetches--;
    follow(hole, now);
    boolean lacks = served.from() <= hole.number && hole.number < served.firstSent();
    if (lacks) {
      hole.lacking.add(peer);
      hole.lackedTo = Math.min(hole.lackedTo, served.firstSent());
    }
    boolean gained = hole.number > served.from();
    boolean farBehind =
        Peers.furthest(peers.live(), served.node()) > hole.number + IN_FLIGHT_BATCHES;
    hole.urgent = lacks || (gained && (farBehind || hole.node.from(hole.number) != null));
    if (hole.urgent) {
      due.add(hole);
    }
    work(now, peers.live());
  }

  private void work(long now, List<Peer> live) {
    while (fetches < FETCHES_MAX && !due.isEmpty()) {
      Hole hole = due.remove();
      follow(hole, now);
      if (hole.asked == null) {
        mend(hole, now, live);
      }
    }
  }

  private void mend(Hole hole, long now, List<Peer> live) {
    int node = hole.node.node();
    NodeLog.Entry after = hole.node.from(hole.number);
    long end = after == null ? Long.MAX_VALUE : after.number();
    List<Peer> sources =
        live.stream()
            .filter(peer -> peer.nextBatch(node) > hole.number)
            .filter(peer -> !hole.lacking.contains(peer.name()))
            .toList();
    if (!sources.isEmpty()) {
      Peer source = sources.get((node + hole.attempts++) % sources.size());
      long to = Math.min(end, source.nextBatch(node));
      hole.asked = source.name();
      hole.askedAt = now;
      fetches++;
      links.send(source.name(), new PeerMessage.Fetch(node, hole.number, to, needsFrom));
    } else if (!hole.lacking.isEmpty()) {
      // A peer that is past the hole has given it up, or it is too old to matter.
      giveUp(hole, Math.min(end, hole.lackedTo), after);
    } else if (spools.oldest(node) > hole.number) {
      giveUp(hole, Math.min(end, spools.oldest(node)), after);
    } else if (after != null
        && now - hole.since > GIVE_UP_MICROS
        && peers.inTouchFor(GIVE_UP_MICROS)) {
      giveUp(hole, end, after);
    } else if (after != null && now - hole.agentAskedAt > ANSWER_MICROS) {
      hole.agentAskedAt = now;
      spools.resend(node, hole.number);
    }
  }

  private void giveUp(Hole hole, long upTo, NodeLog.@Nullable Entry after) {
    if (after != null && hole.node.watermark() > needsFrom) {
      counters.warn(
          Count.HOLES,
          "batches %d to %d of node %d are lost"
              .formatted(hole.number, upTo - 1, hole.node.node()));
    }
    hole.node.giveUpBefore(upTo);
    // The wait so far counts for the next hole too, so that many holes do not add up.
    long since = hole.since;
    follow(hole, since);
    hole.urgent = true;
  }

  /** Starts afresh if the missing batch has come. */
  private static void follow(Hole hole, long now) {
    if (hole.number != hole.node.next()) {
      hole.number = hole.node.next();
      hole.since = now;
      hole.urgent = false;
      hole.lacking.clear();
      hole.lackedTo = Long.MAX_VALUE;
      hole.agentAskedAt = now - ANSWER_MICROS;
    }
  }
}
