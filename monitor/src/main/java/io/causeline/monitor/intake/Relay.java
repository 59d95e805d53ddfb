package io.causeline.monitor.intake;

import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Phase;
import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.placement.Assignment;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

  private final Surroundings around;
  private final Supplier<Assignment> assignment;
  private final NodeMarks marks;
  private final Holder holder;
  private final HeapPool.Share share;
  private final Int2ObjectMap<ArrayDeque<Unconfirmed>> byNode = new Int2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<Unconfirmed> byKey = new Long2ObjectOpenHashMap<>();
  private final Map<String, ByteWriter> confirmations = new LinkedHashMap<>();
  private final Map<String, Link> links = new HashMap<>();
  private final @Nullable Order[] latestOrders = new Order[2 * Slices.IN_A_LONG_ROUND];
  private long bytes;
  private long copiesSent;
  private boolean congested;

  /** This monitor as a holder of pieces. */
  public interface Holder {
    /** Returns false if it cannot take the piece yet. */
    boolean hold(BatchHeader header, byte[] batch);
  }

  /** The way to one holder. */
  private static final class Link {
    final String name;

    /** The latest copy that it has confirmed, and when. */
    long confirmed;

    long confirmedAt = Long.MIN_VALUE;

    /** Both are as of the latest tick. */
    boolean isLive;

    boolean isBackedUp;

    Link(String name) {
      this.name = name;
    }
  }

  /** The latest sending of a batch to one holder. They are numbered across all holders. */
  private static final class Copy {
    final Link to;
    long number;
    long sentAt;
    int sendings;
    boolean isHeld;

    Copy(Link to) {
      this.to = to;
    }

    boolean isOvertaken() {
      return number < to.confirmed;
    }

    boolean isHeldOrOnItsWay(long now) {
      boolean moves = now - Math.max(sentAt, to.confirmedAt) < CONFIRM_MICROS || to.isBackedUp;
      return isHeld || (to.isLive && moves && !isOvertaken());
    }
  }

  /** A slice's holders. Most batches are of the few latest slices. */
  private record Order(Assignment assignment, long slice, List<Link> holders) {}

  private static final class Unconfirmed {
    final BatchHeader header;
    final byte[] batch;
    final CompletableFuture<?> noted;
    final List<Copy> copies = new ArrayList<>(MonitorState.COPIES);
    int held;

    Unconfirmed(BatchHeader header, byte[] batch, CompletableFuture<?> noted) {
      this.noted = noted;
      this.header = header;
      this.batch = batch;
    }

    boolean isNoted() {
      return noted.isDone() && !noted.isCompletedExceptionally();
    }

    @Nullable Copy copyFor(Link holder) {
      for (int at = 0; at < copies.size(); at++) {
        if (copies.get(at).to == holder) {
          return copies.get(at);
        }
      }
      return null;
    }

    Copy addCopy(Link holder) {
      copies.add(new Copy(holder));
      return copies.get(copies.size() - 1);
    }

    void markHeld(Copy copy) {
      copy.isHeld = true;
      held++;
    }

    int copiesLacking(long now) {
      int lacking = MonitorState.COPIES;
      for (int at = 0; at < copies.size(); at++) {
        lacking -= copies.get(at).isHeldOrOnItsWay(now) ? 1 : 0;
      }
      return lacking;
    }
  }

  public Relay(
      Surroundings around,
      Supplier<Assignment> assignment,
      NodeMarks marks,
      Holder holder,
      HeapPool.Share share) {
    this.around = around;
    this.assignment = assignment;
    this.marks = marks;
    this.holder = holder;
    this.share = share;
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
    Link link = links.computeIfAbsent(peer, Link::new);
    for (ByteReader in = new ByteReader(keys); in.remaining() > 0; ) {
      Unconfirmed piece = byKey.get(in.varint());
      Copy copy = piece == null ? null : piece.copyFor(link);
      if (piece != null && copy != null && !copy.isHeld) {
        piece.markHeld(copy);
        // This may confirm an earlier sending, which says nothing of those that followed that.
        link.confirmed = copy.sendings > 1 ? link.confirmed : Math.max(link.confirmed, copy.number);
      }
    }
    link.confirmedAt = around.monotonic().getAsLong();
  }

  /** Confirms what has come, moves the nodes' marks on, and sends again what is overdue. */
  public void tick() {
    synchronized (confirmations) {
      confirmations.forEach(
          (to, keys) -> around.links().send(to, Topic.PIECES_HELD, keys.toArray()));
      confirmations.clear();
    }
    long now = around.monotonic().getAsLong();
    for (Link link : links.values()) {
      link.isLive = around.peers().live(link.name) != null;
      link.isBackedUp = around.links().isBackedUp(link.name);
    }
    for (ArrayDeque<Unconfirmed> pieces : byNode.values()) {
      while (!pieces.isEmpty() && isSafe(pieces.element()) && pieces.element().isNoted()) {
        finish(pieces.remove());
      }
      for (Unconfirmed piece : pieces) {
        if (!isSafe(piece) && piece.copiesLacking(now) > 0) {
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

  /** The batch is confirmed only once {@code noted} has succeeded too. */
  void add(BatchHeader header, byte[] batch, CompletableFuture<?> noted) {
    Unconfirmed piece = new Unconfirmed(header, batch, noted);
    if (byKey.putIfAbsent(key(header), piece) == null) {
      byNode.computeIfAbsent(header.node(), unused -> new ArrayDeque<>()).add(piece);
      bytes += batch.length + OVERHEAD_BYTES;
      around.counters().phases().noteSlice(Phase.ARRIVED, header.node(), header.slice());
      send(piece, around.monotonic().getAsLong());
    }
  }

  boolean isFull() {
    return bytes > share.roomWith(bytes) || congested;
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

  /** The same for one node. */
  void abandon(int node) {
    ArrayDeque<Unconfirmed> pieces = byNode.remove(node);
    for (Unconfirmed piece : pieces == null ? List.<Unconfirmed>of() : pieces) {
      byKey.remove(key(piece.header));
      bytes -= piece.batch.length + OVERHEAD_BYTES;
    }
  }

  private void send(Unconfirmed piece, long now) {
    List<Link> holders = holdersOf(piece.header.slice());
    holders = piece.copies.isEmpty() ? holders : stillToReach(holders, piece, now);
    int wanted = piece.header.spansSlices() ? holders.size() : piece.copiesLacking(now);
    for (int at = 0; at < Math.min(wanted, holders.size()); at++) {
      Link to = holders.get(at);
      if (!to.name.equals(around.peers().self())) {
        Copy earlier = piece.copyFor(to);
        Copy copy = earlier != null ? earlier : piece.addCopy(to);
        copy.number = ++copiesSent;
        copy.sentAt = now;
        copy.sendings++;
        around.links().send(to.name, Topic.PIECE, piece.batch);
      } else if (holder.hold(piece.header, piece.batch)) {
        piece.markHeld(piece.addCopy(to));
      } else {
        wanted++;
      }
    }
  }

  private static List<Link> stillToReach(List<Link> holders, Unconfirmed piece, long now) {
    List<Link> first = new ArrayList<>();
    List<Link> notAnswering = new ArrayList<>();
    for (Link holder : holders) {
      Copy copy = piece.copyFor(holder);
      if (copy == null || !copy.isHeldOrOnItsWay(now)) {
        (copy == null || copy.isOvertaken() ? first : notAnswering).add(holder);
      }
    }
    first.addAll(notAnswering);
    return first;
  }

  private List<Link> holdersOf(long slice) {
    Assignment current = assignment.get();
    int at = Math.floorMod(slice, latestOrders.length);
    Order order = latestOrders[at];
    if (order == null || order.assignment != current || order.slice != slice) {
      List<Link> holders =
          current.holders(slice).stream()
              .map(name -> links.computeIfAbsent(name, Link::new))
              .toList();
      order = new Order(current, slice, holders);
      latestOrders[at] = order;
    }
    return order.holders;
  }

  private boolean isSafe(Unconfirmed piece) {
    return piece.held >= Math.min(MonitorState.COPIES, around.peers().majority());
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
