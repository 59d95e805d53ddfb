package io.causeline.engine.order;

import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.Mark;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The records that one side of a search has reached, and how. */
final class Reached {
  /** A record, and the one from which it was reached. */
  static final class Visit {
    final Vertex record;
    final @Nullable Visit from;

    /** Going back: the nearest write on the way here that was reached from a read. */
    final @Nullable Visit lastCrossed;

    /** Going forward: the last slice that has been asked what follows the record. */
    long askedThrough;

    ThreadStretches.State stretch = ThreadStretches.State.FREE;

    Visit(Vertex record, @Nullable Visit from) {
      this.record = record;
      this.from = from;
      lastCrossed =
          from == null ? null : crossesBack(from.record, record) ? this : from.lastCrossed;
    }

    /** The records from this one back to the side's own end. */
    LongArrayList trace() {
      LongArrayList ids = new LongArrayList();
      for (Visit at = this; at != null; at = at.from) {
        ids.add(at.record.id);
      }
      return ids;
    }
  }

  final List<Visit> inOrder = new ArrayList<>();
  private final Long2ObjectMap<Visit> byRecord = new Long2ObjectOpenHashMap<>();

  /** For each actor, the visit from which most of its own order is reached. */
  private final Long2ObjectMap<Visit> byActor = new Long2ObjectOpenHashMap<>();

  private final int direction;

  /** {@code direction} is 1 to go forward in time and -1 to go back. */
  Reached(int direction) {
    this.direction = direction;
  }

  /** Whether a step back from one record to another takes a crossing. */
  static boolean crossesBack(Vertex later, Vertex earlier) {
    return earlier.type.mark() == Mark.WRITE
        && (CrossingRecord.isUnstampedRead(later) || CrossingRecord.isRepeatedRead(later.type))
        && later.previous != earlier.id;
  }

  Visit add(Vertex record, @Nullable Visit from) {
    Visit visit = new Visit(record, from);
    inOrder.add(visit);
    byRecord.put(record.id, visit);
    Visit best = !isInActorsOrder(record) ? visit : byActor.get(record.namesakes());
    if (best == null || direction * Vertex.BY_CLOCK.compare(record, best.record) < 0) {
      byActor.put(record.namesakes(), visit);
    }
    return visit;
  }

  /**
   * Goes back to a record, unless the step is refused or the record has been reached on terms that
   * are as good. Returns the new visit.
   */
  @Nullable Visit addUnlessKnown(
      Vertex record,
      Visit via,
      ThreadStretches.@Nullable State stretch,
      SearchCrossings crossings) {
    Visit known = of(record.id);
    if (stretch != null && known != null) {
      crossings.reachAgain(known, via);
    }
    if (stretch == null || (known != null && known.stretch.compareTo(stretch) >= 0)) {
      return null;
    }
    Visit visit = add(record, via);
    visit.stretch = stretch;
    return visit;
  }

  /**
   * What an actor did before a tentative step leads to it. What it did afterwards may not follow
   * it.
   */
  boolean isInActorsOrder(Vertex record) {
    return !record.onStrand && !(direction > 0 && record.type.isTentative());
  }

  int size() {
    return inOrder.size();
  }

  @Nullable Visit of(long record) {
    return byRecord.get(record);
  }

  @Nullable Visit bestOf(Vertex namesake) {
    return byActor.get(namesake.namesakes());
  }

  Stream<Vertex> records() {
    return inOrder.stream().map(visit -> visit.record);
  }

  /** Those with which an incarnation begins. */
  List<Vertex> starts() {
    return records().filter(it -> it.type.takesOver() && it.type.boundsIncarnation()).toList();
  }
}
