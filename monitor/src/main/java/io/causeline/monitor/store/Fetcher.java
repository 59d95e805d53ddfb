package io.causeline.monitor.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.pieces.PieceSource;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.placement.Assignment;
import io.causeline.report.NodeState;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gets the pieces that a slice lacks: from the other monitors, likeliest first, and then from the
 * agents' spools. It acts only when the slice's owner calls, so it stops when the slice is sealed.
 */
public final class Fetcher implements PieceSource {
  private static final long ANSWER_MICROS = Timing.RETRY / 2;

  /** Fetches whose answers may be large and are awaited. */
  private static final int AWAITED_MAX = 16;

  /** How far back to look for a node's last batch before a slice. */
  private static final int SLICES_SEARCHED = 50;

  private final Surroundings around;
  private final PieceStore store;
  private final NodeMarks marks;
  private final Supplier<Assignment> assignment;
  private final Map<Long, Hunt> hunts = new HashMap<>();

  /** The search for one slice's pieces. Times are on the monotonic clock. */
  private static final class Hunt {
    long begunAt;
    long calledAt;
    final Map<String, Long> askedAt = new HashMap<>();
    final Set<Integer> nodes = new HashSet<>();
    final Set<String> awaited = new HashSet<>();
    final Set<String> haveNothing = new HashSet<>();
    final Set<Integer> beyondSpools = new HashSet<>();

    /** The nodes that were known to send no more before the monitors were last asked. */
    final Set<Integer> ended = new HashSet<>();

    @Nullable Long spoolsAskedAt;

    Hunt(long now) {
      begunAt = now;
    }
  }

  public Fetcher(
      Surroundings around, PieceStore store, NodeMarks marks, Supplier<Assignment> assignment) {
    this.marks = marks;
    this.around = around;
    this.store = store;
    this.assignment = assignment;
  }

  @Override
  public PieceIndex index() {
    return store.index();
  }

  @Override
  public List<byte @Nullable []> bytesOf(List<Piece> pieces) {
    return store.bytesOf(pieces);
  }

  @Override
  public long firstKept() {
    return store.firstKept();
  }

  @Override
  public long retentionMicros() {
    return store.retentionMicros();
  }

  /** Two of a slice's holders may be the monitors with the shortest logs, but not all three. */
  @Override
  public long searchableMicros() {
    long own = store.retentionMicros();
    LongStream others =
        around.peers().live().stream()
            .mapToLong(peer -> peer.details().figures().getOrDefault(PieceStore.REACH_FIGURE, 0L))
            .map(SECONDS::toMicros);
    return LongStream.concat(LongStream.of(own), others)
        .sorted()
        .limit(MonitorState.COPIES)
        .reduce(own, Math::max);
  }

  @Override
  public synchronized boolean fetchMissing(long slice, List<NodeState> missing) {
    if (store.hasExpired(slice)) {
      return true;
    }
    store.noteReached(Slices.firstMicro(slice));
    if (store.isLoading(slice) || !around.peers().inTouchFor(0)) {
      return false;
    }
    // What is not confirmed is still on its way from its intake, or will come from its agent.
    List<NodeState> sent = missing.stream().filter(node -> hasSent(node, slice)).toList();
    return !sent.isEmpty() && hunt(slice, sent) && sent.size() == missing.size();
  }

  private boolean hasSent(NodeState node, long slice) {
    NodeMarks.Mark mark = marks.of(node.id());
    return node.status() != NodeState.Status.LIVE
        || mark.exited()
        || mark.watermark() >= Slices.lastMicro(slice);
  }

  /** Asks the other monitors alone, and returns whether none of them has more to send. */
  synchronized boolean fetchCopies(long slice, List<NodeState> nodes) {
    return store.hasExpired(slice) || (!store.isLoading(slice) && fetchOthersCopies(slice, nodes));
  }

  /** The same for a slice of which it is no holder, and so has nothing on disk to wait for. */
  synchronized boolean fetchOthersCopies(long slice, List<NodeState> nodes) {
    if (store.hasExpired(slice)) {
      return true;
    }
    long now = around.monotonic().getAsLong();
    Hunt hunt = huntFor(slice, nodes, now);
    List<String> others = assignment.get().holders(slice);
    others.remove(around.peers().self());
    others.removeAll(hunt.haveNothing);
    askMonitors(slice, nodes, hunt, others, now);
    return others.isEmpty();
  }

  private Hunt huntFor(long slice, List<NodeState> missing, long now) {
    hunts.values().removeIf(old -> now - old.calledAt > Timing.AGENT_RESENDS);
    Hunt hunt = hunts.computeIfAbsent(slice, unused -> new Hunt(now));
    hunt.calledAt = now;
    if (hunt.nodes.addAll(missing.stream().map(NodeState::id).toList())) {
      hunt.haveNothing.clear();
    }
    return hunt;
  }

  private boolean hunt(long slice, List<NodeState> missing) {
    long now = around.monotonic().getAsLong();
    Hunt hunt = huntFor(slice, missing, now);
    List<String> others = assignment.get().holders(slice);
    others.remove(around.peers().self());
    // A monitor that has just started may have pieces on its disk, though it takes none yet.
    boolean allAsked = others.size() >= around.peers().live().size();
    others.removeAll(hunt.haveNothing);
    if (!others.isEmpty()) {
      askMonitors(slice, missing, hunt, others, now);
    } else if (allAsked) {
      askSpools(slice, missing, hunt, now);
    }
    boolean outOfPatience =
        now - hunt.begunAt > Timing.NODE_SILENT && around.peers().inTouchFor(Timing.NODE_SILENT);
    return outOfPatience
        || (allAsked && others.isEmpty() && hearsAllWorkers() && isGivenUp(missing, hunt));
  }

  /** A worker that is not heard here may have the pieces. Soon it or this monitor is taken out. */
  private boolean hearsAllWorkers() {
    Peers peers = around.peers();
    List<String> workers = assignment.get().workers();
    return workers.stream().allMatch(name -> name.equals(peers.self()) || peers.live(name) != null);
  }

  public synchronized void answered(String peer, byte[] body) {
    Fetch.Answer answer = Fetch.Answer.decode(body);
    Hunt hunt = hunts.get(answer.slice());
    if (hunt == null) {
      return;
    }
    if (answer.shelved()) {
      // The pieces are safe, so the wait for them has no limit. It asks again after a while.
      hunt.begunAt = around.monotonic().getAsLong();
      return;
    }
    hunt.awaited.remove(peer);
    hunt.beyondSpools.addAll(answer.beyondSpools());
    if (answer.nothing()) {
      hunt.haveNothing.add(peer);
    } else {
      hunt.haveNothing.remove(peer);
    }
  }

  private static boolean isGivenUp(List<NodeState> missing, Hunt hunt) {
    boolean sentLately = false;
    for (NodeState node : missing) {
      boolean live = node.status() == NodeState.Status.LIVE;
      if (live && !hunt.beyondSpools.contains(node.id())) {
        return false;
      }
      sentLately |= node.status() != NodeState.Status.SILENT && hunt.ended.add(node.id());
    }
    // A node's last pieces may have reached a monitor after it said that it had none.
    if (sentLately) {
      hunt.haveNothing.clear();
    }
    return !sentLately;
  }

  /** The holders are asked one at a time, since each would send the same pieces. */
  private void askMonitors(
      long slice, List<NodeState> missing, Hunt hunt, List<String> others, long now) {
    hunt.awaited.removeIf(peer -> !isAwaited(hunt, peer, now));
    if (others.isEmpty() || !hunt.awaited.isEmpty() || awaitedInAll(now) >= AWAITED_MAX) {
      return;
    }
    others.sort(Comparator.comparing(peer -> hunt.askedAt.getOrDefault(peer, Long.MIN_VALUE)));
    boolean holdersAsked = hunt.haveNothing.size() >= MonitorState.COPIES - 1;
    byte[] fetch = request(slice, missing, false).encode();
    for (String peer : holdersAsked ? others : others.subList(0, 1)) {
      hunt.askedAt.put(peer, now);
      hunt.awaited.add(peer);
      around.links().send(peer, Topic.FETCH, fetch);
    }
  }

  /** It asks again and again, which also finds pieces that have since reached another monitor. */
  private void askSpools(long slice, List<NodeState> missing, Hunt hunt, long now) {
    if (hunt.spoolsAskedAt == null || now - hunt.spoolsAskedAt >= ANSWER_MICROS) {
      hunt.spoolsAskedAt = now;
      byte[] fetch = request(slice, missing, true).encode();
      assignment.get().holders(slice).forEach(to -> around.links().send(to, Topic.FETCH, fetch));
    }
  }

  private boolean isAwaited(Hunt hunt, String peer, long now) {
    return now - hunt.askedAt.getOrDefault(peer, now) < ANSWER_MICROS;
  }

  private long awaitedInAll(long now) {
    return hunts.values().stream()
        .filter(hunt -> hunt.awaited.stream().anyMatch(peer -> isAwaited(hunt, peer, now)))
        .count();
  }

  private Fetch request(long slice, List<NodeState> missing, boolean fromSpools) {
    Map<Integer, List<Long>> held = new TreeMap<>();
    missing.forEach(node -> held.put(node.id(), new ArrayList<>()));
    for (Piece piece : index().bearingOn(slice)) {
      List<Long> numbers = held.get(piece.header().node());
      if (numbers != null) {
        numbers.add(piece.header().number());
      }
    }
    Map<Integer, Long> next = fromSpools ? nextBatches(index(), slice, held.keySet()) : Map.of();
    List<Fetch.Wanted> nodes = new ArrayList<>();
    held.forEach(
        (node, has) -> nodes.add(new Fetch.Wanted(node, next.getOrDefault(node, 0L), has)));
    return new Fetch(slice, fromSpools, nodes);
  }

  /** For each node that has one here, the number after its last batch before a slice. */
  static Map<Integer, Long> nextBatches(PieceIndex index, long slice, Set<Integer> nodes) {
    Map<Integer, Long> next = new HashMap<>();
    for (int back = 1; back <= SLICES_SEARCHED && next.size() < nodes.size(); back++) {
      for (Piece piece : index.of(slice - back)) {
        BatchHeader header = piece.header();
        if (nodes.contains(header.node()) && header.lastSliceCovered() < slice) {
          next.merge(header.node(), header.number() + 1, Math::max);
        }
      }
    }
    return next;
  }
}
