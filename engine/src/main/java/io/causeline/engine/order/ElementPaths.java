package io.causeline.engine.order;

import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a search under a {@code through} to one element's causes where it passes a stream. Records
 * name their causes, so only the backward side can do that. The forward side stops at the stream.
 */
final class ElementPaths {
  /** An element that has waited or read more often than this is not told from its stream's step. */
  private static final int READS_MAX = 32;

  private final Vertex from;
  private final Vertex to;
  private final @Nullable Through through;

  /** The earliest clock at which the forward side has stopped so. */
  long enteredAt = Long.MAX_VALUE;

  /** The streams in which the backward side has met an element whose causes are not all known. */
  private final LongSet unknown = new LongArraySet(0);

  /** Those that it now passes as any actor, so that a path is only a possible one. */
  private final LongSet guessed = new LongArraySet(0);

  private final List<Search.Link> refused = new ArrayList<>(0);

  private final List<Vertex> withEarlyCause = new ArrayList<>(0);

  ElementPaths(Vertex from, Vertex to, @Nullable Through through) {
    this.from = from;
    this.to = to;
    this.through =
        through != null && through.also() == Through.Also.THREADS_AND_ELEMENTS ? through : null;
  }

  /** Whether a record is in the own order of a stream that the clause does not let a path pass. */
  boolean restricts(Vertex record) {
    return through != null
        && !record.onStrand
        && !guessed.contains(record.actor)
        && isStrangers(record, from, to, through);
  }

  static boolean isStrangers(Vertex record, Vertex from, Vertex to, Through through) {
    return record.type.role.nature() == Role.Nature.OPAQUE
        && record.actor != from.actor
        && record.actor != to.actor
        && through.passing(Through.Also.NOTHING).names(record) != Answer.YES;
  }

  /** Whether the forward side may go on to a record. It may be met at a stream's read. */
  boolean admitsForward(Vertex record, boolean byCrossing) {
    if (!restricts(record)) {
      return true;
    }
    enteredAt = Math.min(enteredAt, record.clock);
    return byCrossing && !CrossingRecord.isUntracedRead(record.type);
  }

  /** Whether the backward side may follow a link to its record. */
  boolean admitsBackward(Vertex record, Search.Link link) {
    Vertex later = link.from().record;
    if (restricts(record)
        && (record.hidesCausesFrom(later) || CrossingRecord.isUntracedRead(record.type))) {
      unknown.add(record.actor);
      refused.add(link);
      return false;
    }
    return true;
  }

  /** Notes that what a record names is too early. A step that began then may have polled since. */
  void noteEarlyCauseOf(Vertex later) {
    if (restricts(later) && later.type.liesInHidingStep()) {
      withEarlyCause.add(later);
    }
  }

  /**
   * Gives the links by which such an element may have come. Returns whether it has met any. It
   * throws while it waits.
   */
  boolean guess(Graph graph, Reached backward, Collection<Search.Link> links) {
    for (Vertex record : withEarlyCause) {
      if (!isForElement(graph, record)) {
        unknown.add(record.actor);
      }
    }
    withEarlyCause.clear();
    if (unknown.isEmpty()) {
      return false;
    }
    for (Reached.Visit visit : backward.inOrder) {
      if (unknown.contains(visit.record.actor) && !visit.record.onStrand) {
        LongStream.of(visit.record.cause, visit.record.previous)
            .filter(earlier -> earlier != Stamp.NONE)
            .forEach(earlier -> links.add(new Search.Link(earlier, visit)));
      }
    }
    links.addAll(refused);
    refused.clear();
    guessed.addAll(unknown);
    unknown.clear();
    return true;
  }

  /** Whether a record within a stream's step was made for an element. It throws while it waits. */
  static boolean isForElement(Graph graph, Vertex record) {
    Vertex at = record;
    for (int left = READS_MAX; left > 0 && at != null && at.type.liesInHidingStep(); left--) {
      at = graph.find(ownCauseOf(at), Walk.CAUSES, record.clock - Timing.PROMISE);
    }
    return at != null && at.type.isForElement() && at.kind() == RecordKind.ASIDE;
  }

  static long ownCauseOf(Vertex record) {
    return record.type.readsResult() ? record.previous : record.cause;
  }

  boolean hasGuessed() {
    return !guessed.isEmpty();
  }

  boolean followsCause(Vertex record) {
    return restricts(record)
        ? record.cause != Stamp.NONE && record.kind() != RecordKind.WAIT
        : record.receivesMessage() || Stamp.isUnknown(record.cause);
  }

  boolean followsPrevious(Vertex record) {
    return !restricts(record) || record.type.readsResult();
  }
}
