package io.causeline.monitor.leader;

import io.causeline.engine.gap.Joins;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Peers;
import io.causeline.report.NodeState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Says which nodes are silent, back or exited. A wrong "silent" costs a gap, so a node is blamed
 * only if this monitor could have heard of it. Only its agent or an operator says that one is gone:
 * a node that its cluster has removed may run on.
 */
public final class Silence {
  private static final long BACK_MICROS = 2 * Timing.RETRY;

  /** The time that agents get to find a monitor, after this one was down, paused or cut off. */
  private static final long GRACE_MICROS = Timing.AGENT_RESENDS + Timing.RETRY;

  private final Ledger ledger;
  private final NodeMarks marks;
  private final Peers peers;
  private final Consumer<NodeState> neverHeard;
  private final Set<Integer> beingWritten = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Advance> advances = new HashMap<>();
  private long deafUntil;

  /** How far a node has been heard, and since when. */
  private record Advance(long watermark, long at) {}

  /** {@code neverHeard} is told of a node that falls silent before its first batch. */
  public Silence(Ledger ledger, NodeMarks marks, Peers peers, Consumer<NodeState> neverHeard) {
    this.ledger = ledger;
    this.marks = marks;
    this.peers = peers;
    this.neverHeard = neverHeard;
  }

  /** Says that no node can be blamed for the time up to now, on the monotonic clock. */
  public void couldNotListen(long monotonic) {
    deafUntil = monotonic;
  }

  /** Call it only while this monitor leads. {@code now} is cluster time. */
  public void judge(View view, long now, long monotonic) {
    boolean mayBlame = monotonic - deafUntil > GRACE_MICROS && peers.inTouchFor(GRACE_MICROS);
    long checked = view.overallCheckedThrough();
    boolean afterOutage = now - checked > Timing.OVERDUE || monotonic - deafUntil < Timing.OVERDUE;
    for (NodeState node : view.roster()) {
      if (NodeMarks.hasEnded(node)) {
        advances.remove(node.id());
      } else if (!beingWritten.contains(node.id())) {
        judge(node, marks.of(node.id()), mayBlame, afterOutage, checked, now);
      }
    }
  }

  private void judge(
      NodeState node,
      NodeMarks.Mark mark,
      boolean mayBlame,
      boolean afterOutage,
      long checked,
      long now) {
    long heard = Math.max(mark.watermark(), node.joinedAt());
    Advance advance = advances.get(node.id());
    if (advance == null || advance.watermark() != heard) {
      advance = new Advance(heard, now);
      advances.put(node.id(), advance);
    }
    if (mark.exited()) {
      declare(node, NodeState.Status.EXITED, mark.watermark());
    } else if (node.status() == NodeState.Status.SILENT && now - heard < BACK_MICROS) {
      declare(node, NodeState.Status.LIVE, heard);
    } else if (now - heard > Timing.AGENT_RESENDS && mayBlame) {
      boolean arriving = now - advance.at() < BACK_MICROS;
      // A node that its cluster has removed, unheard since, gets only the time to change monitors.
      boolean silent = now - heard > Timing.NODE_SILENT || (!arriving && mark.removedAt() > heard);
      if (silent
          && node.status() == NodeState.Status.LIVE
          // After an outage, which no silence can undo, a node gets the time to send its backlog.
          && !(arriving && afterOutage)) {
        // The node was waited for until now, so it was heard through what has been checked.
        long since = mark.watermark() > 0 ? heard : Math.max(heard, checked);
        if (mark.watermark() == 0 && Joins.mayBeUnread(node, checked)) {
          neverHeard.accept(node);
        }
        declare(node, NodeState.Status.SILENT, since);
      }
    }
  }

  private void declare(NodeState node, NodeState.Status status, long since) {
    beingWritten.add(node.id());
    // A write that fails is made again by a later round, if it is still called for.
    var unused =
        ledger
            .setNodeStatus(node.id(), status, since)
            .whenComplete((done, failure) -> beingWritten.remove(node.id()));
  }
}
