package io.causeline.engine.chain;

import io.causeline.engine.host.Timing;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.OldWaits;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.ThreadKeys;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of a strand's waits before one event a chain shows. All of them cause the event,
 * but a thread does one piece of work after another. See journal/decisions/waits-in-chains.md.
 */
final class ShownWaits {
  /**
   * A thread's records are read only so far back, and only for {@link Timing#PROMISE}. Its older
   * waits are looked up by the report's values.
   */
  private static final int RECORDS_MAX = 2 * ChainBuilder.EVENTS_MAX;

  /** So many are read while the slices have them, and no more slices: each costs a round. */
  private static final int READ_THOUGH_OLD = 16;

  /** An answer often lacks its request's values, so the latest few are told by their causes too. */
  private static final int TOLD_BY_CAUSES = 8;

  private static final int CAUSES_MAX = 16;

  /** One thread, or one actor's continuations. */
  record Waiter(int node, @Nullable Object id) {
    static Waiter of(Vertex record) {
      return new Waiter(record.node(), record.actorId());
    }
  }

  /** The waits to show, latest first. */
  final List<Vertex> kept = new ArrayList<>();

  /** What a callback or a request's strand was run for, latest first. They come before those. */
  final List<Vertex> inputs = new ArrayList<>();

  /**
   * The record before the first wait, which may be lost. {@link Stamp#NONE} if none is to be shown.
   */
  long before;

  /** Whether earlier waits, which could not be read, may have had to be shown. */
  boolean lacksOlder;

  /** The clock of the latest wait that is left out, or 0. */
  long leftOutAt;

  /** The clock of the thread's latest send between the waits, or 0. */
  long latestRoot;

  private final Graph graph;
  private final long clock;
  private final Flow flow;
  private final List<Vertex> all = new ArrayList<>();
  private List<Vertex> older = List.of();

  /** {@code clock} is that of the event which the chain is for. */
  ShownWaits(Graph graph, long clock, Flow flow) {
    this.graph = graph;
    this.clock = clock;
    this.flow = flow;
  }

  /**
   * It throws while it waits.
   *
   * @param ofThread whether the strand is known to be a thread's, which has no first event to show
   * @param keepsLatest whether the latest is kept where nothing tells whose work it is
   */
  void choose(Vertex latest, boolean ofThread, boolean keepsLatest) {
    Vertex first = gather(latest, ofThread);
    while (!all.isEmpty() && isInput(all.get(all.size() - 1), first)) {
      inputs.add(0, all.remove(all.size() - 1));
    }
    for (int at = 0; at < all.size(); at++) {
      Vertex wait = all.get(at);
      Flow.Owner owner = at < TOLD_BY_CAUSES ? ownerByCauses(wait) : flow.ownerOf(wait);
      if (owner == Flow.Owner.THIS || (owner == Flow.Owner.UNKNOWN && at == 0 && keepsLatest)) {
        kept.add(wait);
      } else {
        leftOutAt = Math.max(leftOutAt, wait.clock);
      }
    }
    older.stream().filter(wait -> flow.ownerOf(wait) == Flow.Owner.THIS).forEach(kept::add);
  }

  /** Returns the strand's first record, if it gets there. */
  private @Nullable Vertex gather(Vertex latest, boolean ofThread) {
    long recent = Math.min(clock, latest.clock) - Timing.PROMISE;
    Vertex at = latest;
    int slices = 0;
    for (int left = RECORDS_MAX; at != null; left--) {
      if (!all.isEmpty() && arePolled(at, all.get(all.size() - 1))) {
        stopAt(at, at.previous);
        return null;
      } else if (at.kind() == RecordKind.JOIN) {
        all.add(at);
      } else if (at.kind() == RecordKind.ROOT) {
        latestRoot = Math.max(latestRoot, at.clock);
      } else if (at.type.causesWhatFollows()) {
        return at;
      }
      before = at.type.readsResult() ? at.previous : at.cause;
      boolean mayStop = ofThread || latestRoot != 0 || at.type.role.mayActForAnother();
      boolean isAmongLatest = RECORDS_MAX - left < READ_THOUGH_OLD;
      long from = isAmongLatest ? Math.min(recent, graph.horizon() + 1) : recent;
      Vertex next =
          mayStop ? graph.find(before, Walk.OWN, from) : graph.findForChain(before, clock);
      boolean isOld =
          next != null
              ? next.clock < from
              : Stamp.isRecord(before) && !graph.isLost(before, recent);
      slices += next != null && Slices.of(next.clock) != Slices.of(at.clock) ? 1 : 0;
      if (left == 0 || (mayStop && (isOld || slices > READ_THOUGH_OLD))) {
        stopAt(at, before);
        return null;
      }
      at = next;
    }
    return null;
  }

  /** Reads no further than {@code last}, of which {@code unread} is the latest cause. */
  private void stopAt(Vertex last, long unread) {
    leftOutAt = last.clock;
    before = Stamp.NONE;
    lacksOlder = true;
    if (ThreadKeys.isOfThread(last.type)) {
      OldWaits old = OldWaits.upTo(graph, last, unread, flow.values);
      older = old.found;
      lacksOlder = !old.whole;
    }
  }

  /** A polling loop's earlier reads have no values to be kept for, and each slice costs a round. */
  private static boolean arePolled(Vertex earlier, Vertex later) {
    return ThreadKeys.isOfThread(earlier.type)
        && CrossingRecord.isUntracedRead(earlier.type)
        && CrossingRecord.isUntracedRead(later.type);
  }

  /**
   * Whether a strand was begun for a read: a request's, or that of a result which was there by
   * then.
   */
  private boolean isInput(Vertex wait, @Nullable Vertex strand) {
    if (CrossingRecord.isUntracedRead(wait.type)) {
      return false;
    } else if (strand == null || strand.kind() != RecordKind.STRAND) {
      return wait.previous == Stamp.NONE && CrossingRecord.isRead(wait.type);
    }
    Vertex result = graph.findForChain(wait.cause, clock);
    return result == null || result.clock <= strand.clock + graph.skewSince(strand.clock);
  }

  /** It goes back as far as the waiter's own request. */
  private Flow.Owner ownerByCauses(Vertex wait) {
    Flow.Owner owner = flow.ownerOf(wait);
    Vertex at = wait;
    for (int left = CAUSES_MAX; left > 0 && owner != Flow.Owner.THIS; left--) {
      boolean passes = at.kind() == RecordKind.WAIT;
      Vertex cause = graph.findForChain(passes ? at.previous : at.cause, clock);
      if (cause == null || cause.type.hidesCauses()) {
        break;
      }
      boolean isRequest = cause.onStrand && Waiter.of(cause).equals(Waiter.of(wait));
      // A send with no record names whatever its sender did last.
      if ((!passes && at.causeIndex == 0) || (!isRequest && cause.type.causesWhatFollows())) {
        Flow.Owner shown = flow.ownerOf(cause);
        owner = shown.compareTo(owner) > 0 ? shown : owner;
      }
      if (isRequest) {
        break;
      }
      at = cause;
    }
    return owner;
  }
}
