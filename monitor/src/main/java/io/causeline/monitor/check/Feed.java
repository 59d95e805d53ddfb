package io.causeline.monitor.check;

import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.log.NodeLog;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Peers.Peer;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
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

  /** How far the other nodes may run ahead of one whose batches are being fetched. */
  private static final long LEAD_MICROS = 1_000_000;

  /** Word of a node's end may come through the ledger before word of its last batches. */
  private static final long LAST_BATCHES_MICROS = 500_000;

  private final BatchLog log;
  private final Map<Integer, Cursor> cursors = new TreeMap<>();
  private final List<NodeState> shown = new ArrayList<>();
  private List<NodeState> shownCopy = List.of();
  private List<NodeState> roster = List.of();
  private boolean rosterBehind;
  private long from;
  private long position;
  private boolean missedSome;
  private int resumeAt;

  private static final class Cursor {
    long number;
    long watermark;
    boolean seeking = true;
    final Timer drained = new Timer();
  }

  /** Starts at the epoch that holds a time. */
  Feed(BatchLog log, long start) {
    this.log = log;
    from = start - start % BatchHeader.EPOCH_MICROS;
    position = from;
  }

  /** Every batch that had come, up to this watermark, has been handed over. */
  long position() {
    return position;
  }

  /** Whether, since the last call, the log had lost a batch that peers may still have had. */
  boolean takeMissed() {
    boolean missed = missedSome;
    missedSome = false;
    return missed;
  }

  /** Leaves out everything before a time at which epochs start. */
  void skipTo(long time) {
    from = time;
    position = Math.max(position, time);
    cursors.values().forEach(cursor -> cursor.seeking |= cursor.watermark < time);
  }

  /** The time that may be fed without leaving behind a node that peers have more of. */
  long horizon(List<Peer> live, long limit) {
    long horizon = limit;
    for (NodeLog node : log.nodes()) {
      if (node.node() <= roster.size() && Peers.furthest(live, node.node()) > node.next()) {
        long joinedAt = roster.get(node.node() - 1).joinedAt();
        long wait = Math.max(node.watermark(), Math.max(from, joinedAt)) + LEAD_MICROS;
        // A node that the feed has passed already, such as a silent one, holds nobody up.
        horizon = wait >= position ? Math.min(horizon, wait) : horizon;
      }
    }
    return horizon;
  }

  /**
   * The next batches up to a time; empty when there are none. A batch waits until its node is in
   * the last {@link #roster}, and its rules are no newer than {@code rulesVersion}.
   */
  List<byte[]> next(long horizon, int rulesVersion) {
    List<NodeLog> nodes = List.copyOf(log.nodes());
    List<byte[]> batches = new ArrayList<>();
    while (true) {
      long end = Math.min(horizon, position + SLICE_MICROS);
      long earliestLeft = Long.MAX_VALUE;
      int bytes = 0;
      for (int turn = 0; turn < nodes.size(); turn++) {
        NodeLog node = nodes.get((resumeAt + turn) % nodes.size());
        if (node.node() > shown.size()) {
          continue;
        }
        Cursor cursor = cursors.computeIfAbsent(node.node(), unused -> new Cursor());
        NodeLog.Entry entry;
        while ((entry = peek(node, cursor)) != null && entry.watermark() <= end) {
          if (bytes >= SLICE_BYTES) {
            resumeAt = (resumeAt + turn) % nodes.size();
            return batches;
          }
          byte[] batch = log.read(entry);
          if (batch == null) {
            missedSome = true;
          } else if (BatchHeader.read(batch).planVersion() > rulesVersion) {
            return batches;
          } else {
            batches.add(batch);
            bytes += batch.length;
          }
          cursor.number = entry.number() + 1;
          cursor.watermark = entry.watermark();
          cursor.seeking &= !(entry.startsEpoch() && entry.watermark() >= from);
        }
        earliestLeft = entry == null ? earliestLeft : Math.min(earliestLeft, entry.watermark());
      }
      position = Math.max(position, Math.max(end, Math.min(horizon, earliestLeft - 1)));
      if (!batches.isEmpty() || end >= horizon) {
        return batches;
      }
    }
  }

  /**
   * The roster as it stands for what has been fed. The ledger may know that a node has fallen
   * silent or ended while its last batches still wait here; told so, the engine would give them up.
   */
  List<NodeState> roster(List<NodeState> latest, List<Peer> live, long now) {
    if (latest.equals(roster) && !rosterBehind) {
      return shownCopy;
    }
    roster = latest;
    rosterBehind = false;
    for (NodeState node : latest) {
      if (node.id() > shown.size()) {
        shown.add(withStatus(node, Status.LIVE));
      }
      NodeState before = shown.get(node.id() - 1);
      boolean settled = before.status() == Status.GONE || before.equals(node);
      NodeState state = settled ? before : asFed(node, live, now);
      rosterBehind |= state == null;
      shown.set(node.id() - 1, state == null ? before : state);
    }
    shownCopy = shown.equals(shownCopy) ? shownCopy : List.copyOf(shown);
    return shownCopy;
  }

  /** Null if the engine should not hear of the change yet. */
  private @Nullable NodeState asFed(NodeState node, List<Peer> live, long now) {
    Cursor cursor = cursors.computeIfAbsent(node.id(), unused -> new Cursor());
    boolean neverFed = cursor.watermark == 0;
    if (node.status() == Status.LIVE
        || cursor.watermark >= node.since()
        || (neverFed && node.since() < from && node.status() != Status.SILENT)) {
      cursor.drained.heldFor(false, now);
      return node;
    }
    NodeLog batches = log.find(node.id());
    boolean more =
        Peers.furthest(live, node.id()) > (batches == null ? 0 : batches.next())
            || (batches != null && batches.from(cursor.number) != null);
    if (cursor.drained.heldFor(!more, now) < LAST_BATCHES_MICROS) {
      return null;
    }
    cursor.drained.heldFor(false, now);
    return node.status() == Status.EXITED ? withStatus(node, Status.GONE) : node;
  }

  /** A node's next settled batch. While seeking, its latest is kept, to show what was skipped. */
  private NodeLog.@Nullable Entry peek(NodeLog node, Cursor cursor) {
    for (long settled = node.next(); cursor.number < settled; ) {
      NodeLog.Entry entry = node.from(cursor.number);
      if (entry == null || entry.number() >= settled) {
        return null;
      }
      boolean wanted = !cursor.seeking || (entry.startsEpoch() && entry.watermark() >= from);
      if (wanted || entry.number() == settled - 1) {
        return entry;
      }
      cursor.number = entry.number() + 1;
    }
    return null;
  }

  private static NodeState withStatus(NodeState node, Status status) {
    long since = status == Status.LIVE && node.status() != status ? node.joinedAt() : node.since();
    return new NodeState(node.id(), node.name(), node.joinedAt(), status, since);
  }
}
