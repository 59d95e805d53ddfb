package io.causeline.monitor.leader;

import io.causeline.engine.gap.Joins;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Peers;
import io.causeline.report.NodeState;
import io.causeline.wire.BatchHeader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which nodes are late, silent, back or exited. Checking waits for a late one, and goes on
 * without a silent one. That costs a gap, so a node is blamed only if this monitor could have heard
 * of it. Only its agent or an operator says that one is gone: a node that its cluster has removed
 * may run on.
 */
public final class Silence {
  private static final long BACK_MICROS = 2 * Timing.RETRY;

  /** The time that agents get to find a monitor, after this one was down, paused or cut off. */
  private static final long GRACE_MICROS = Timing.AGENT_RESENDS + Timing.RETRY;

  /** No wait for a node makes checking this late, so an outage or an overload has. */
  private static final long FAR_BEHIND_MICROS = Timing.NODE_AWAITED + Timing.AGENT_RESENDS;

  /** A backlog that has arrived gets this long to be confirmed, and the leader to hear of that. */
  private static final long CONFIRMED_WITHIN_MICROS = Timing.RETRY;

  /** A new leader repeats what its predecessor may have left undone in this time. */
  private static final long NEW_MICROS = 6 * Timing.PROMISE;

  private final Ledger ledger;
  private final NodeMarks marks;
  private final Peers peers;
  private final IntFunction<@Nullable BatchHeader> newestHere;
  private final IntPredicate isConnected;
  private final Consumer<NodeState> neverHeard;
  private final Set<Integer> beingWritten = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Advance> advances = new HashMap<>();

  /** When each node last had the overload for an excuse, on the monotonic clock. */
  private final Map<Integer, Long> excusedAt = new HashMap<>();

  /** The nodes that have been heard again since this monitor could not listen. */
  private final Set<Integer> returned = new HashSet<>();

  private long deafUntil;
  private long graceEndsAt = GRACE_MICROS;
  private int lastStandIn;

  /** When checking last did not wait for a few nodes alone, in cluster time. */
  private long stragglersSince;

  /** How far a node has been heard, and since when. */
  private record Advance(long watermark, long at) {}

  /** {@code neverHeard} is told of a node that falls silent before its first batch. */
  public Silence(
      Ledger ledger,
      NodeMarks marks,
      Peers peers,
      IntFunction<@Nullable BatchHeader> newestHere,
      IntPredicate isConnected,
      Consumer<NodeState> neverHeard) {
    this.isConnected = isConnected;
    this.newestHere = newestHere;
    this.ledger = ledger;
    this.marks = marks;
    this.peers = peers;
    this.neverHeard = neverHeard;
  }

  /** Says that no node can be blamed for the time up to now, on the monotonic clock. */
  public void couldNotListen(long monotonic) {
    deafUntil = monotonic;
    graceEndsAt = monotonic + GRACE_MICROS;
    returned.clear();
  }

  /**
   * Says that overloaded monitors may be what keeps these nodes' batches from being confirmed.
   * Checking has other work meanwhile, so nothing would be gained by going on without them.
   */
  public void excuse(Stream<Integer> nodes, long monotonic) {
    nodes.forEach(node -> excusedAt.put(node, monotonic));
  }

  /** Call it only while this monitor leads. {@code now} is cluster time. */
  public void judge(View view, long now, long monotonic) {
    // Cold monitors take in a fleet a few nodes at a time, so the rest may still be waiting.
    if (monotonic <= graceEndsAt && noteReturns(view)) {
      graceEndsAt = Math.max(graceEndsAt, monotonic + BACK_MICROS);
    }
    boolean mayBlame = monotonic > graceEndsAt && peers.inTouchFor(GRACE_MICROS);
    long checked = view.overallCheckedThrough();
    boolean afterOutage =
        now - checked > FAR_BEHIND_MICROS || monotonic - deafUntil < Timing.OVERDUE;
    // A link that never catches up would otherwise keep checking far behind, and so excuse itself.
    stragglersSince = mayBlame && waitsForStragglers(view, checked, now) ? stragglersSince : now;
    afterOutage &= now - stragglersSince < Timing.PROMISE;
    excusedAt.values().removeIf(at -> monotonic - at > GRACE_MICROS);
    for (NodeState node : view.roster()) {
      if (NodeMarks.hasEnded(node)) {
        advances.remove(node.id());
        flagIfItOnlyStoodIn(node, now);
      } else if (!beingWritten.contains(node.id())) {
        boolean isToBlame = mayBlame && !excusedAt.containsKey(node.id());
        judge(node, view, isToBlame, afterOutage, now);
      }
    }
  }

  /** Whether a node has just been heard for the first time since the outage. */
  private boolean noteReturns(View view) {
    boolean any = false;
    for (NodeState node : view.roster()) {
      Advance before = advances.get(node.id());
      if (before != null && marks.of(node.id()).watermark() > before.watermark()) {
        any |= returned.add(node.id());
      }
    }
    return any;
  }

  /** Whether most nodes are up to date, and checking has come as far as another has sent. */
  private boolean waitsForStragglers(View view, long checked, long now) {
    List<Long> heard =
        view.roster().stream()
            .filter(node -> node.status() == NodeState.Status.LIVE)
            .map(node -> Math.max(marks.of(node.id()).watermark(), node.joinedAt()))
            .sorted()
            .toList();
    return !heard.isEmpty()
        && now - heard.get(heard.size() / 2) < BACK_MICROS
        && now - heard.get(0) > Timing.NODE_AWAITED
        && heard.get(0) - checked < Timing.AGENT_RESENDS;
  }

  private void judge(NodeState node, View view, boolean mayBlame, boolean afterOutage, long now) {
    NodeMarks.Mark mark = marks.of(node.id());
    long checked = view.overallCheckedThrough();
    long heard = Math.max(mark.watermark(), node.joinedAt());
    Advance advance = advances.get(node.id());
    if (advance == null || advance.watermark() != heard) {
      advance = new Advance(heard, now);
      advances.put(node.id(), advance);
    }
    long unheardFor = now - heard;
    boolean arriving = now - advance.at() < BACK_MICROS;
    // The node was waited for until now, so it was heard through what has been checked.
    long since = mark.watermark() > 0 ? heard : Math.max(heard, checked);
    if (mark.exited()) {
      declare(node, NodeState.Status.EXITED, mark.watermark());
    } else if (node.status() == NodeState.Status.SILENT) {
      if (unheardFor < BACK_MICROS) {
        declare(node, NodeState.Status.LIVE, heard);
      }
    } else if (node.isLate() && unheardFor < Timing.AGENT_RESENDS) {
      write(node, ledger.noteLate(node.id(), 0));
    } else if (!mayBlame || (arriving && afterOutage)) {
      // After an outage, which no silence can undo, a node gets the time to send its backlog.
    } else if ((unheardFor > Timing.NODE_AWAITED && !backlogHasArrived(node, unheardFor, now))
        // A node that its cluster has removed, unheard since, gets only the time to change
        // monitors.
        || (unheardFor > Timing.AGENT_RESENDS && !arriving && mark.removedAt() > heard)
        || (unheardFor > Timing.NODE_SILENT && !arriving && onlyDelaysOthers(mark, view))) {
      if (mark.watermark() == 0 && Joins.mayBeUnread(node, checked)) {
        neverHeard.accept(node);
      }
      declare(node, NodeState.Status.SILENT, since);
    } else if (unheardFor > Timing.NODE_SILENT
        && (!node.isLate() || (!arriving && heard > node.lateSince()))) {
      write(node, ledger.noteLate(node.id(), since));
    }
  }

  /**
   * A late or frozen node keeps its connection, so one with none has probably died. If it had no
   * ties, going on without it leaves most verdicts of the other nodes alone.
   */
  private boolean onlyDelaysOthers(NodeMarks.Mark mark, View view) {
    return mark.company() == NodeMarks.Company.NONE
        && !isConnected.test(mark.node())
        && view.roster().stream()
            .anyMatch(it -> it.status() == NodeState.Status.LIVE && isConnected.test(it.id()));
  }

  /** This monitor holds some of its slices, and so has their pieces before any is confirmed. */
  private boolean backlogHasArrived(NodeState node, long unheardFor, long now) {
    BatchHeader newest = newestHere.apply(node.id());
    return unheardFor < Timing.NODE_AWAITED + CONFIRMED_WITHIN_MICROS
        && newest != null
        && now - newest.watermark() < Timing.NODE_SILENT;
  }

  /** The node for a container that had ended unheard is gone as it joins, and so never silent. */
  private void flagIfItOnlyStoodIn(NodeState node, long now) {
    if (node.since() == node.joinedAt()
        && node.id() > lastStandIn
        && now - node.joinedAt() < NEW_MICROS) {
      lastStandIn = node.id();
      neverHeard.accept(node);
    }
  }

  private void declare(NodeState node, NodeState.Status status, long since) {
    write(node, ledger.setNodeStatus(node.id(), status, since));
  }

  /** A write that fails is made again by a later round, if it is still called for. */
  private void write(NodeState node, CompletableFuture<Void> write) {
    beingWritten.add(node.id());
    var unused = write.whenComplete((done, failure) -> beingWritten.remove(node.id()));
  }
}
