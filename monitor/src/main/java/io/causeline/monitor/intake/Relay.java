package io.causeline.monitor.intake;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Standing;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.placement.Assignment;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Takes each batch to its holders, and keeps it until enough of them have confirmed it. A link
 * keeps the order, so a copy counts as lost only if a later one is confirmed or the link has
 * stopped. A slow link therefore gets nothing twice.
 */
public final class Relay {
  /** Short enough for a second try to be confirmed before the agent moves on. */
  private static final long CONFIRM_MICROS = Timing.RETRY * 6 / 10;

  /** Roughly what an unconfirmed batch takes beside its bytes. */
  private static final int OVERHEAD_BYTES = 400;

  private static final Progress NO_PROGRESS = new Progress(0, Long.MIN_VALUE);

  private final Surroundings around;
  private final Supplier<Assignment> assignment;
  private final NodeMarks marks;
  private final Holder holder;
  private final long bytesMax;
  private final Map<Integer, ArrayDeque<Unconfirmed>> byNode = new HashMap<>();
  private final Map<Long, Unconfirmed> byKey = new HashMap<>();
  private final Map<String, ByteWriter> confirmations = new LinkedHashMap<>();
  private final Map<String, Progress> progress = new HashMap<>();
  private long bytes;
  private long copiesSent;
  private boolean congested;

  /** This monitor as a holder of pieces. */
  public interface Holder {
    /** Returns false if it cannot take the piece yet. */
    boolean hold(BatchHeader header, byte[] batch);
  }

  /** One sending of a batch. They are numbered across all peers. */
  private record Copy(long number, long sentAt, boolean repeated) {}

  /** The latest copy that a peer has confirmed, and when. */
  private record Progress(long number, long at) {}

  private static final class Unconfirmed {
    final BatchHeader header;
    final byte[] batch;
    final Map<String, Copy> sent = new HashMap<>(2 * Standing.COPIES);
    final List<String> heldBy = new ArrayList<>(Standing.COPIES);

    Unconfirmed(BatchHeader header, byte[] batch) {
      this.header = header;
      this.batch = batch;
    }
  }

  public Relay(
      Surroundings around,
      Supplier<Assignment> assignment,
      NodeMarks marks,
      Holder holder,
      long bytesMax) {
    this.around = around;
    this.assignment = assignment;
    this.marks = marks;
    this.holder = holder;
    this.bytesMax = bytesMax;
  }

  /** Holds a piece that another intake has sent, on any thread. The next tick confirms it. */
  public void received(String intake, byte[] batch) {
    BatchHeader header = BatchHeader.read(batch);
    if (holder.hold(header, batch)) {
      synchronized (confirmations) {
        confirmations.computeIfAbsent(intake, unused -> new ByteWriter()).varint(key(header));
      }
    }
  }

  public void confirmed(String peer, byte[] keys) {
    long latest = progress.getOrDefault(peer, NO_PROGRESS).number;
    for (ByteReader in = new ByteReader(keys); in.remaining() > 0; ) {
      Unconfirmed piece = byKey.get(in.varint());
      Copy copy = piece == null ? null : piece.sent.get(peer);
      if (piece != null && copy != null && !piece.heldBy.contains(peer)) {
        piece.heldBy.add(peer);
        // This may confirm the earlier sending, which says nothing of those that followed that.
        latest = copy.repeated ? latest : Math.max(latest, copy.number);
      }
    }
    progress.put(peer, new Progress(latest, around.monotonic().getAsLong()));
  }

  /** Confirms what has come, moves the nodes' marks on, and sends again what is overdue. */
  public void tick() {
    synchronized (confirmations) {
      confirmations.forEach(
          (to, keys) -> around.links().send(to, Topic.PIECES_HELD, keys.toArray()));
      confirmations.clear();
    }
    long now = around.monotonic().getAsLong();
    for (ArrayDeque<Unconfirmed> pieces : byNode.values()) {
      while (!pieces.isEmpty() && isSafe(pieces.element())) {
        finish(pieces.remove());
      }
      for (Unconfirmed piece : pieces) {
        if (!isSafe(piece) && !isOnItsWay(piece, now)) {
          send(piece, now);
        }
      }
    }
    byNode.values().removeIf(ArrayDeque::isEmpty);
    // One or two links back up when their monitors die. More show that this one sends too much.
    List<Peers.Peer> live = around.peers().live();
    long backedUp = live.stream().filter(peer -> around.links().isBackedUp(peer.name())).count();
    congested = 2 * backedUp > live.size();
  }

  void add(BatchHeader header, byte[] batch) {
    Unconfirmed piece = new Unconfirmed(header, batch);
    if (byKey.putIfAbsent(key(header), piece) == null) {
      byNode.computeIfAbsent(header.node(), unused -> new ArrayDeque<>()).add(piece);
      bytes += batch.length + OVERHEAD_BYTES;
      send(piece, around.monotonic().getAsLong());
    }
  }

  boolean isFull() {
    return bytes > bytesMax || congested;
  }

  /** Whether a batch of the node that begins by this time is not yet confirmed. */
  boolean hasUnconfirmed(int node, long time) {
    ArrayDeque<Unconfirmed> pieces = byNode.get(node);
    return pieces != null && pieces.stream().anyMatch(piece -> piece.header.since() <= time);
  }

  /** The agents send their batches again, to a monitor that can pass them on. */
  void abandon() {
    byNode.clear();
    byKey.clear();
    bytes = 0;
  }

  private void send(Unconfirmed piece, long now) {
    List<String> holders = assignment.get().holders(piece.header.slice());
    int others = holders.size();
    holders.removeIf(to -> !piece.heldBy.contains(to) && isOnItsWay(piece, to, now));
    int wanted = Standing.COPIES - piece.heldBy.size() - (others - holders.size());
    holders.removeAll(piece.heldBy);
    // A holder that has stopped answering is passed over at first.
    holders.sort(Comparator.comparing(to -> piece.sent.containsKey(to) && !isOvertaken(piece, to)));
    wanted = piece.header.spansSlices() ? holders.size() : Math.min(wanted, holders.size());
    for (String to : holders.subList(0, Math.max(0, wanted))) {
      if (!to.equals(around.peers().self())) {
        piece.sent.put(to, new Copy(++copiesSent, now, piece.sent.containsKey(to)));
        around.links().send(to, Topic.PIECE, piece.batch);
      } else if (holder.hold(piece.header, piece.batch)) {
        piece.heldBy.add(to);
      }
    }
  }

  private boolean isOnItsWay(Unconfirmed piece, long now) {
    int copies = piece.heldBy.size();
    for (String to : piece.sent.keySet()) {
      copies += !piece.heldBy.contains(to) && isOnItsWay(piece, to, now) ? 1 : 0;
    }
    return copies >= Standing.COPIES;
  }

  private boolean isOnItsWay(Unconfirmed piece, String to, long now) {
    Copy copy = piece.sent.get(to);
    if (copy == null || isOvertaken(piece, to) || around.peers().live(to) == null) {
      return false;
    }
    long movedAt = Math.max(copy.sentAt, progress.getOrDefault(to, NO_PROGRESS).at);
    return now - movedAt < CONFIRM_MICROS || around.links().isBackedUp(to);
  }

  private boolean isOvertaken(Unconfirmed piece, String to) {
    Copy copy = piece.sent.get(to);
    return copy != null && copy.number < progress.getOrDefault(to, NO_PROGRESS).number;
  }

  private boolean isSafe(Unconfirmed piece) {
    return piece.heldBy.size() >= Math.min(Standing.COPIES, around.peers().majority());
  }

  private void finish(Unconfirmed piece) {
    BatchHeader header = piece.header;
    byKey.remove(key(header));
    bytes -= piece.batch.length + OVERHEAD_BYTES;
    long watermark = Math.max(0, header.watermark());
    marks.merge(
        new NodeMarks.Mark(header.node(), header.number() + 1, watermark, header.last(), 0));
  }

  private static long key(BatchHeader header) {
    return Stamp.record(header.node(), header.number());
  }
}
