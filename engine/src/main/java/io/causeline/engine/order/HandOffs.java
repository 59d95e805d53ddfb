package io.causeline.engine.order;

import io.causeline.engine.log.ActorIndex;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Incarnations;
import io.causeline.engine.log.NodeLog;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.loss.Coverage;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.util.List;

/** Orders an entity's incarnations: one precedes another only if it surely ended first. */
public final class HandOffs {
  private final Graph graph;
  private final ActorIndex index;
  private final Coverage coverage;

  public HandOffs(Graph graph, ActorIndex index, Coverage coverage) {
    this.graph = graph;
    this.index = index;
    this.coverage = coverage;
  }

  /**
   * For a stop, the start that follows it; for a start, the stop before it. The result is {@link
   * Stamp#NONE} if the log has none, and {@link Stamp#UNKNOWN} if their order is in doubt.
   *
   * @param since incarnations on a node that had ended by this time are of no concern
   */
  public long across(Vertex edge, long since) {
    Incarnations incarnations = index.incarnations(index.stripe(edge.actor));
    if (!graph.isEntity(edge) || incarnations.livedOnce(edge.actor)) {
      return Stamp.NONE;
    }
    List<Vertex> known = incarnations.of(edge.actor);
    known.removeIf(other -> hadEnded(other, since));
    boolean forward = edge.kind == RecordKind.STOP;
    Vertex nearest = null;
    for (Vertex other : known) {
      if (other.id == edge.id) {
        continue;
      }
      if (Incarnations.clocksMislead(other, edge, skew(other, edge))) {
        return Stamp.UNKNOWN;
      }
      boolean later = other.clock != edge.clock ? other.clock > edge.clock : other.id > edge.id;
      if (forward ? later && nearest == null : !later) {
        nearest = other;
      }
    }
    if (overlap(known)) {
      return Stamp.UNKNOWN;
    }
    return nearest == null ? Stamp.NONE : nearest.kind != edge.kind ? nearest.id : Stamp.UNKNOWN;
  }

  private boolean hadEnded(Vertex edge, long by) {
    NodeLog node = graph.log().find(Stamp.node(edge.id));
    return node != null
        && Math.max(node.endedAt, node.latestClock) < by - coverage.clocks.skewSince(edge.clock);
  }

  /** Whether a record's actor moved, about these times, faster than the clocks can order. */
  public boolean movedUnordered(long record, long from, long to) {
    Vertex on = graph.vertex(record);
    long skew = coverage.clocks.skewSince(from);
    return on != null
        && edges(on.actor).stream()
            .filter(edge -> edge.kind == RecordKind.STOP)
            .filter(stop -> stop.clock >= from - skew && stop.clock - skew <= to)
            .anyMatch(stop -> across(stop, 0) == Stamp.UNKNOWN);
  }

  /** The known starts and stops of an entity that has lived more than once. */
  public List<Vertex> edges(long entity) {
    Incarnations incarnations = index.incarnations(index.stripe(entity));
    return incarnations.livedOnce(entity) ? List.of() : incarnations.of(entity);
  }

  /** Whether one record of an actor is, or comes before, another in the actor's own order. */
  public Answer inOrder(Vertex earlier, Vertex later) {
    if (Stamp.node(earlier.id) == Stamp.node(later.id)) {
      return Answer.of(earlier.id <= later.id);
    }
    long skew = skew(earlier, later);
    if (earlier.clock > later.clock + skew) {
      return Answer.NO;
    }
    Incarnations incarnations = index.incarnations(index.stripe(earlier.actor));
    NodeLog node = graph.log().find(Stamp.node(earlier.id));
    long ended = node == null ? Long.MAX_VALUE : node.endedAt;
    long began = 0;
    List<Vertex> known = incarnations.of(earlier.actor);
    for (Vertex edge : known) {
      if (edge.kind == RecordKind.STOP && isAtOrAfter(edge, earlier)) {
        ended = Math.min(ended, edge.clock);
      } else if (edge.kind == RecordKind.START && isAtOrAfter(later, edge)) {
        began = edge.clock;
      }
    }
    if (ended < began - skew) {
      return Answer.YES;
    }
    // The hand-off has expired, and while it was in the log no two incarnations overlapped.
    boolean endExpired =
        earlier.clock <= graph.log().horizon()
            && !overlap(known)
            && !incarnations.everOverlapped(earlier.actor)
            && known.stream()
                .noneMatch(edge -> isAtOrAfter(edge, earlier) && edge.id != earlier.id);
    return endExpired && earlier.clock < (began != 0 ? began : later.clock) - skew
        ? Answer.YES
        : Answer.UNKNOWN;
  }

  private static boolean isAtOrAfter(Vertex one, Vertex other) {
    return Stamp.node(one.id) == Stamp.node(other.id) && one.id >= other.id;
  }

  private static boolean overlap(List<Vertex> known) {
    for (int at = 1; at < known.size(); at++) {
      if (known.get(at).kind == RecordKind.STOP
          && Stamp.node(known.get(at).id) != Stamp.node(known.get(at - 1).id)) {
        return true;
      }
    }
    return false;
  }

  private long skew(Vertex one, Vertex other) {
    return coverage.clocks.skewSince(Math.min(one.clock, other.clock));
  }
}
