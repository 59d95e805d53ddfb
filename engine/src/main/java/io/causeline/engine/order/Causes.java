package io.causeline.engine.order;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks the causes relation backward. A record has one cause, or two where a result is read. */
public final class Causes {
  private final Graph graph;
  private final Reached walk = new Reached(-1);
  private final List<Reached.Visit> overruns = new ArrayList<>();
  private final @Nullable Vertex from;
  private final @Nullable Passage passage;
  private final long lastClock;
  private final int limit;
  private int expanded;
  private boolean whole = true;
  private Reached.@Nullable Visit found;

  private Causes(
      Graph graph, @Nullable Vertex from, Vertex to, @Nullable Passage passage, int limit) {
    this.graph = graph;
    this.from = from;
    this.limit = limit;
    lastClock = to.clock;
    this.passage = passage;
    walk.add(to, null);
  }

  /**
   * Whether {@code a} causes the record {@code b}, by way of the named actors and their own two.
   */
  public static Order causes(Graph graph, Vertex a, long b, @Nullable Through through) {
    Vertex to = graph.find(b, Walk.CAUSES, a.clock);
    if (to == null) {
      return graph.isLost(b, a.clock) ? Order.unknown(Doubt.ORDER) : Order.NO;
    }
    return OwnActors.prove(
        graph,
        a,
        to,
        through,
        own -> {
          Passage passage = new Passage(graph, a, to, through, own);
          return new Causes(graph, a, to, passage, graph.budget).decide(a);
        });
  }

  /** A record and its nearest causes, as far as they can be found. */
  public static List<Vertex> nearest(Graph graph, Vertex record, int limit) {
    Causes causes = new Causes(graph, null, record, null, limit);
    causes.expandAll();
    causes.followOverruns();
    return causes.walk.inOrder.stream().map(visit -> visit.record).toList();
  }

  /**
   * Whether a thread read this result long before an event. A thread lives for as long as its
   * process, and all that it ever waited for causes its later sends, so a chain stops there.
   */
  public static boolean isOldWait(Vertex record, long eventClock) {
    return record.type.readsResult()
        && record.type.role.nature() == Role.Nature.THREAD
        && record.clock < eventClock - Timing.PROMISE;
  }

  /** A record and all that may cause it from a time on. Null unless every one is known. */
  public static @Nullable List<Vertex> allSince(Graph graph, Vertex record, long from, int limit) {
    Vertex neverMet = new Vertex(Stamp.NONE, from, record.type, record.onStrand, record.actor);
    Causes causes = new Causes(graph, neverMet, record, null, limit);
    causes.expandAll();
    causes.followOverruns();
    return causes.whole ? causes.walk.inOrder.stream().map(visit -> visit.record).toList() : null;
  }

  private Order decide(Vertex a) {
    expandAll();
    if (found != null) {
      LongArrayList path = LongArrayList.of(a.id);
      path.addAll(found.trace());
      return Order.along(path);
    }
    followOverruns();
    Doubt refused = passage == null ? null : passage.doubt;
    if (whole && found == null && refused == null) {
      return Order.NO;
    }
    boolean expired = graph.isOld(a.clock);
    return Order.unknown(
        walk.size() > limit
            ? Doubt.SEARCH
            : refused != null ? refused : expired ? Doubt.EXPIRED : Doubt.ORDER);
  }

  /** What set up a task that overran may or may not cause its later sends, so it is tried last. */
  private void followOverruns() {
    for (int at = 0; at < overruns.size() && found == null; at++) {
      follow(overruns.get(at).record.cause, false, overruns.get(at));
      expandAll();
    }
  }

  private void expandAll() {
    for (; found == null && expanded < walk.size(); expanded++) {
      if (walk.size() > limit) {
        whole = false;
        return;
      }
      Reached.Visit visit = walk.inOrder.get(expanded);
      Vertex record = visit.record;
      // A stream's step may have begun before the first event, and polled its element since.
      whole &=
          record.onStrand
              || !record.type.liesInHidingStep()
              || (expanded == 0 && record.type.readsResult())
              || !hasEarlierStep(record);
      if (record.kind() == RecordKind.OVERRUN) {
        overruns.add(visit);
      } else if (record.kind() != RecordKind.WAIT || expanded == 0) {
        follow(record.cause, record.receivesMessage() && record.causeIndex == 0, visit);
      }
      // What came before a read causes what is sent after it, but not the read itself.
      if (record.type.readsResult()
          && expanded != 0
          && (from != null || !isOldWait(record, lastClock))) {
        follow(record.previous, false, visit);
      }
    }
  }

  private boolean hasEarlierStep(Vertex record) {
    if (from == null) {
      return false;
    }
    long before = record.kind() == RecordKind.SEND ? record.cause : record.previous;
    Vertex parent = graph.find(before, Walk.CAUSES, from.clock);
    return parent == null || parent.clock < from.clock;
  }

  /** A send causes only its own receives. What else hangs on it passes through to its step. */
  private void follow(long cause, boolean asItsReceive, Reached.Visit visit) {
    if (cause == Stamp.NONE || found != null) {
      return;
    }
    if (from != null && cause == from.id) {
      // Nothing that lies before the first event can lead back to it.
      whole &= !from.type.hidesCauses();
      found =
          !from.type.hidesCauses() && (asItsReceive || from.type.causesWhatFollows())
              ? visit
              : null;
      return;
    }
    long notBefore = from == null ? 0 : from.clock;
    Vertex parent =
        from == null
            ? graph.findForChain(cause, lastClock)
            : graph.find(cause, Walk.CAUSES, notBefore);
    if (parent == null) {
      whole &= from != null && !graph.isLost(cause, notBefore);
    } else if (parent.clock >= notBefore) {
      if (parent.type.hidesCauses()) {
        whole = false;
      } else if (walk.of(cause) == null && (passage == null || passage.admitsAfterAsking(parent))) {
        walk.add(parent, visit);
      }
    }
  }
}
