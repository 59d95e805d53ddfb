package io.causeline.monitor.check;

import io.causeline.ledger.View;
import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.log.NodeLog;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Peers.Peer;
import io.causeline.report.NodeState;
import io.causeline.wire.BatchHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log for one engine: each node's settled batches in order, and all nodes in step. Live
 * checking, replay after a restart and working off a backlog are all this one path.
 */
final class Feed {
  private static final long SLICE_MICROS = 100_000;
  private static final int SLICE_BYTES = 1 << 20;

  private static final long BACKLOG_SLICE_MICROS = 500_000;

  /** A backlog that is not worked off while the feed moves on by this much is given up. */
  private static final long BACKLOG_MICROS_MAX = 4_000_000;

  /** How far the other nodes may run ahead of one whose batches are being fetched. */
  private static final long LEAD_MICROS = 1_000_000;

  /** A little more than the ledger waits before it calls a node silent. */
  private static final long LIVE_LEAD_MICROS = 5_500_000;

  private static final long PASSED_MICROS = LIVE_LEAD_MICROS + 500_000;

  private final BatchLog log;
  private final Map<Integer, Cursor> cursors = new TreeMap<>();

  private long from;
  private long position;
  private boolean missedSome;
  private boolean waitsForRepair;
  private int resumeAt;

  private static final class Cursor {
    long number;
    long watermark;
    boolean seeking = true;

    /** While it seeks, nothing earlier is wanted. */
    long from;

    /** The feed's position when the node was found to have a backlog; 0 if it has none. */
    long backlogSince;

    Cursor(long from) {
      this.from = from;
    }

    void skipTo(long time) {
      from = Math.max(from, time);
      seeking |= watermark < time;
      backlogSince = 0;
    }
  }

  /** Starts at the epoch that holds a time. */
  Feed(BatchLog log, long time) {
    this.log = log;
    from = time - time % BatchHeader.EPOCH_MICROS;
    position = from;
  }

  /** Nothing earlier is wanted. */
  long from() {
    return from;
  }

  /** Every batch that had come, up to this watermark, has been handed over. */
  long position() {
    return position;
  }

  /** Whether, since the last call, the log had trimmed a batch before it was fed. */
  boolean takeMissed() {
    boolean missed = missedSome;
    missedSome = false;
    return missed;
  }

  /** Leaves out everything before a time at which epochs start. */
  void skipTo(long time) {
    from = time;
    position = Math.max(position, time);
    cursors.values().forEach(cursor -> cursor.skipTo(time));
  }

  /**
   * Skips the nodes whose backlog has lasted too long to the next epoch, and says how many there
   * were. Until a node is current, no verdict that could depend on it is reached.
   */
  int giveUpOldBacklogs() {
    int count = 0;
    for (Cursor cursor : cursors.values()) {
      if (cursor.backlogSince != 0 && position - cursor.backlogSince > BACKLOG_MICROS_MAX) {
        cursor.skipTo(position - position % BatchHeader.EPOCH_MICROS + BatchHeader.EPOCH_MICROS);
        count++;
      }
    }
    return count;
  }

  /**
   * The time that may be fed without leaving behind a node that the ledger still waits for. After
   * an outage the log is empty because the nodes' backlogs are yet to come, not because all is
   * quiet.
   */
  long awaited(List<NodeState> roster) {
    long horizon = Long.MAX_VALUE;
    for (NodeState state : roster) {
      if (state.status() == NodeState.Status.LIVE) {
        horizon = waitFor(log.node(state.id()), state, LIVE_LEAD_MICROS, horizon);
      }
    }
    return horizon;
  }

  /** The time that may be fed without leaving behind a node that peers have more of. */
  long horizon(View view, List<Peer> live, long limit) {
    long horizon = limit;
    waitsForRepair = false;
    for (NodeLog node : log.nodes()) {
      NodeState state = view.node(node.node());
      if (state != null && Peers.furthest(live, node.node()) > node.next()) {
        horizon = waitFor(node, state, LEAD_MICROS, horizon);
      }
    }
    return horizon;
  }

  private long waitFor(NodeLog node, NodeState state, long lead, long horizon) {
    long reached = Math.max(node.watermark(), Math.max(from, state.joinedAt()));
    // A node that the feed has long passed, such as a silent one, holds nobody up.
    return reached + PASSED_MICROS >= position ? Math.min(horizon, reached + lead) : horizon;
  }

  /**
   * The next batches up to a time; empty when there are none. A batch waits until its node is in
   * the view's roster, and its rules are no newer than {@code rulesVersion}.
   *
   * @param passedTime the engine has gone past this without waiting. What comes from before it, as
   *     a returning node's batches do, is a backlog
   * @param backlogFirst otherwise a backlog gets only spare time, or it could cost every node a gap
   */
  List<byte[]> next(
      long horizon, long passedTime, boolean backlogFirst, View view, int rulesVersion) {
    List<NodeLog> nodes =
        log.nodes().stream().filter(node -> view.node(node.node()) != null).toList();
    long backlogFrom = noteBacklogs(nodes, passedTime);
    if (backlogFrom == Long.MAX_VALUE || !backlogFirst) {
      List<byte[]> batches = slice(nodes, horizon, passedTime, rulesVersion);
      if (backlogFrom == Long.MAX_VALUE || !batches.isEmpty()) {
        return batches;
      }
    }
    // A backlog too goes in time order, or one node's would push the others' out of the step log.
    return slice(nodes, Math.min(horizon, backlogFrom + BACKLOG_SLICE_MICROS), 0, rulesVersion);
  }

  /** Returns the time of the earliest batch of any backlog. */
  private long noteBacklogs(List<NodeLog> nodes, long passedTime) {
    long earliest = Long.MAX_VALUE;
    for (NodeLog node : nodes) {
      Cursor cursor = cursor(node);
      NodeLog.Entry entry = peek(node, cursor);
      if (entry != null && entry.watermark() < passedTime) {
        earliest = Math.min(earliest, entry.watermark());
        cursor.backlogSince = cursor.backlogSince == 0 ? position : cursor.backlogSince;
      } else {
        cursor.backlogSince = 0;
      }
    }
    return earliest;
  }

  private Cursor cursor(NodeLog node) {
    return cursors.computeIfAbsent(node.node(), unused -> new Cursor(from));
  }

  private List<byte[]> slice(List<NodeLog> nodes, long horizon, long notBefore, int rulesVersion) {
    List<byte[]> batches = new ArrayList<>();
    while (!waitsForRepair) {
      long end = Math.min(horizon, sliceStart(nodes, notBefore) + SLICE_MICROS);
      long earliestLeft = Long.MAX_VALUE;
      int bytes = 0;
      for (int turn = 0; turn < nodes.size(); turn++) {
        NodeLog node = nodes.get((resumeAt + turn) % nodes.size());
        Cursor cursor = cursor(node);
        NodeLog.Entry entry = peek(node, cursor);
        if (entry != null && entry.watermark() < notBefore) {
          continue;
        }
        for (; entry != null && entry.watermark() <= end; entry = peek(node, cursor)) {
          if (bytes >= SLICE_BYTES) {
            resumeAt = (resumeAt + turn) % nodes.size();
            return batches;
          }
          byte[] batch = log.read(entry);
          if (batch == null) {
            log.forget(node, entry);
            waitsForRepair = true;
          }
          if (batch == null || BatchHeader.read(batch).planVersion() > rulesVersion) {
            return batches;
          }
          batches.add(batch);
          bytes += batch.length;
          cursor.number = entry.number() + 1;
          cursor.watermark = entry.watermark();
          cursor.seeking &= !(entry.startsEpoch() && entry.watermark() >= cursor.from);
        }
        earliestLeft = entry == null ? earliestLeft : Math.min(earliestLeft, entry.watermark());
      }
      position = Math.max(position, Math.max(end, Math.min(horizon, earliestLeft - 1)));
      if (!batches.isEmpty() || end >= horizon) {
        break;
      }
    }
    return batches;
  }

  /** Batches that were held up go a slice at a time too, so that no turn of the engine is long. */
  private long sliceStart(List<NodeLog> nodes, long notBefore) {
    long start = position;
    for (NodeLog node : nodes) {
      NodeLog.Entry entry = peek(node, cursor(node));
      if (entry != null && entry.watermark() >= notBefore) {
        start = Math.min(start, entry.watermark());
      }
    }
    return start;
  }

  /** A node's next settled batch. After a skip its latest is fed too, to show what is lost. */
  private NodeLog.@Nullable Entry peek(NodeLog node, Cursor cursor) {
    for (long settled = node.next(); cursor.number < settled; ) {
      NodeLog.Entry entry = node.from(cursor.number);
      if (entry == null || entry.number() >= settled) {
        return null;
      }
      missedSome |=
          !cursor.seeking && entry.number() > cursor.number && node.expired(cursor.number);
      boolean wanted = !cursor.seeking || (entry.startsEpoch() && entry.watermark() >= cursor.from);
      if (wanted || (entry.number() == settled - 1 && cursor.watermark > 0)) {
        return entry;
      }
      cursor.number = entry.number() + 1;
    }
    return null;
  }
}
