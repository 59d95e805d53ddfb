package io.causeline.monitor.intake;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.log.NodeLog;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Peers.Peer;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.wire.Notice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The leader's duty of saying which nodes are silent, back, exited or gone. A wrong "silent" costs
 * a gap, so a node is blamed only if this monitor could have heard it.
 */
final class Silence {
  private static final long SILENT_MICROS = 5_000_000;
  private static final long BACK_MICROS = 2_000_000;

  /** A node that its cluster has removed, unheard since, gets only the time to change monitors. */
  private static final long REMOVED_QUIET_MICROS = 3_000_000;

  /** The time that agents get to find a monitor, after this one was down, paused or cut off. */
  private static final long GRACE_MICROS = 4_000_000;

  /** A node that runs on for longer than this after leaving its cluster has a life of its own. */
  private static final long LEAVING_MICROS = 30_000_000;

  /** A peer that is ahead excuses a node only so long: its batches may be just as old. */
  private static final long EXCUSED_MICROS = 7_000_000;

  private static final long OUTAGE_MICROS = 9_000_000;

  private final Ledger ledger;
  private final BatchLog log;
  private final Peers peers;
  private final Map<Integer, Long> removedAt = new HashMap<>();
  private final Set<Integer> beingWritten = ConcurrentHashMap.newKeySet();
  private long deafUntil;
  private boolean mayBlame;
  private final Map<Integer, Advance> advances = new HashMap<>();

  /** How far this monitor's log has a node, and since when. */
  record Advance(long watermark, long at) {}

  Silence(Ledger ledger, BatchLog log, Peers peers) {
    this.ledger = ledger;
    this.log = log;
    this.peers = peers;
  }

  /** Every monitor notes these, since any may come to lead. */
  void noticed(Notice.Gone gone) {
    removedAt.merge(gone.node(), gone.clock(), Math::min);
  }

  /** Says that no node can be blamed for the time up to now, on the monotonic clock. */
  void couldNotListen(long monotonic) {
    deafUntil = monotonic;
  }

  /** Call it only while this monitor leads. {@code now} is cluster time. */
  void judge(View view, long now, long monotonic) {
    mayBlame = monotonic - deafUntil > GRACE_MICROS && peers.inTouchFor(GRACE_MICROS);
    List<Peer> live = peers.live();
    long checked = view.overallCheckedThrough();
    for (NodeState node : view.roster()) {
      boolean running = node.status() == Status.LIVE || node.status() == Status.SILENT;
      if (running && !beingWritten.contains(node.id())) {
        judge(node, log.node(node.id()), live, checked, now);
      }
    }
  }

  private void judge(NodeState node, NodeLog batches, List<Peer> live, long checked, long now) {
    long heard = Math.max(batches.watermark(), node.joinedAt());
    Advance advance = advances.get(node.id());
    if (advance == null || advance.watermark() != heard) {
      advance = new Advance(heard, now);
      advances.put(node.id(), advance);
    }
    if (batches.finished()) {
      declare(node, Status.EXITED, batches.watermark());
    } else if (node.status() == Status.SILENT && now - heard < BACK_MICROS) {
      declare(node, Status.LIVE, heard);
    } else if (now - heard > REMOVED_QUIET_MICROS && mayBlame) {
      boolean behind = Peers.furthest(live, node.id()) > batches.next();
      boolean silent = now - heard > SILENT_MICROS;
      long removed = removedAt.getOrDefault(node.id(), 0L);
      if (!behind && (removed > heard || (silent && heard < removed + LEAVING_MICROS))) {
        declare(node, Status.GONE, removed > heard ? removed : now);
      } else if (silent
          && node.status() == Status.LIVE
          && !isExcused(behind, advance, checked, now)) {
        // The node was waited for until now, so it was heard through what has been checked.
        declare(node, Status.SILENT, batches.watermark() > 0 ? heard : Math.max(heard, checked));
      }
    }
  }

  /** After an outage, which no silence can undo, a node gets the time to send its backlog. */
  static boolean isExcused(boolean behind, Advance advance, long checked, long now) {
    boolean arriving = now - advance.at() < BACK_MICROS;
    if (now - checked > OUTAGE_MICROS) {
      return behind || arriving;
    }
    // A leader that returned with an empty disk may still fetch what others have checked.
    return behind && (now - checked <= EXCUSED_MICROS || arriving || checked > advance.watermark());
  }

  private void declare(NodeState node, Status status, long since) {
    beingWritten.add(node.id());
    // A write that fails is made again by a later round, if it is still called for.
    var unused =
        ledger
            .setNodeStatus(node.id(), status, since)
            .whenComplete((done, failure) -> beingWritten.remove(node.id()));
  }
}
