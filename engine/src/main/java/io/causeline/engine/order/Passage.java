package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** Says whether a path under a {@code through} may pass a record. */
final class Passage {
  private static final int STRAND_RECORDS_MAX = 10_000;
  private static final int TRACED_BACK_MAX = 200;

  private record Strand(long first, long until) {}

  private final Graph graph;
  private final Vertex from;
  private final Vertex to;
  private final @Nullable Through through;
  private final OwnActors ownActors;

  /** The records between the two events on their own threads' strands. */
  private final LongSet ownStrands = new LongOpenHashSet(0);

  private boolean firstStrandIsWhole = true;
  private boolean lastStrandIsWhole = true;

  /** Why a record was refused that a path may have been allowed to pass, or null. */
  @Nullable Doubt doubt;

  /** With no {@code through}, every record may be passed. */
  Passage(Graph graph, Vertex from, Vertex to, @Nullable Through through, OwnActors ownActors) {
    this.graph = graph;
    this.from = from;
    this.to = to;
    this.through = through;
    this.ownActors = ownActors;
    if (through != null && isThreads(from)) {
      Cone strand =
          graph.resume(
              new Strand(from.id, to.clock),
              () -> new Cone(graph, from, Walk.OWN, to.clock, Integer.MAX_VALUE, any -> true));
      strand.growUntil(() -> strand.reached.size() > STRAND_RECORDS_MAX);
      strand.reached.inOrder.forEach(visit -> ownStrands.add(visit.record.id));
      // A lost record breaks the strand, and no slice can tell that it did.
      firstStrandIsWhole =
          !strand.partial
              && !graph.coverage.lacksRecords(from.clock, to.clock)
              && strand.front() == Long.MAX_VALUE;
    }
    Vertex at = through != null && isThreads(to) ? to : null;
    for (int left = STRAND_RECORDS_MAX; at != null && at.clock >= from.clock; left--) {
      ownStrands.add(at.id);
      long previous = at.previous;
      at = left == 0 ? null : graph.find(previous, Walk.OWN, from.clock);
      lastStrandIsWhole &= at != null || (left > 0 && !graph.isLost(previous, from.clock));
    }
  }

  /** It asks no question, so a search may call it in the middle of a step. */
  boolean admits(Vertex record) {
    return admits(record, false);
  }

  /** It throws while it waits. */
  boolean admitsAfterAsking(Vertex record) {
    return admits(record, true);
  }

  private boolean admits(Vertex record, boolean mayAsk) {
    if (through == null || record.type.isTransport()) {
      return true;
    }
    Answer own =
        isThreads(record)
            ? isOnOwnStrand(record, mayAsk)
            : ownActors.include(graph, record, from).or(ownActors.include(graph, record, to));
    if (own == Answer.NO && (mayBeOne(record, from) || mayBeOne(record, to))) {
      own = Answer.UNKNOWN;
    }
    Answer admitted = own == Answer.YES ? own : own.or(through.names(record));
    if (admitted != Answer.YES && isThreads(record)) {
      OwnRequests.refused(graph, from, to).put(record.id, record);
    }
    if (admitted == Answer.UNKNOWN) {
      boolean namesake =
          record.namesakes() == from.namesakes() || record.namesakes() == to.namesakes();
      Doubt ofIdentity = namesake && !isThreads(record) ? Doubt.HAND_OFF : Doubt.ID;
      doubt =
          Doubt.first(
              doubt,
              record.type.role.provisional()
                  ? graph.coverage.fates().doubtOf(record.id)
                  : ofIdentity);
    }
    return admitted == Answer.YES;
  }

  private Answer isOnOwnStrand(Vertex record, boolean mayAsk) {
    if (ownStrands.contains(record.id)) {
      return Answer.YES;
    }
    Answer onLast = lastStrandIsWhole || record.node() != to.node() ? Answer.NO : Answer.UNKNOWN;
    return firstStrandIsWhole ? onLast : onLast.or(leadsBackToFirst(record, mayAsk));
  }

  /** A record names the one before it on its strand, so losses elsewhere do not hide that. */
  private Answer leadsBackToFirst(Vertex record, boolean mayAsk) {
    Vertex at = record;
    for (int left = TRACED_BACK_MAX; left > 0 && at != null; left--) {
      long previous = at.previous;
      if (at.node() != from.node()
          || previous == Stamp.NONE
          || (Stamp.isRecord(previous) && previous < from.id)) {
        return Answer.NO;
      } else if (previous == from.id) {
        return Answer.YES;
      }
      at = mayAsk ? graph.find(previous, Walk.OWN, from.clock) : graph.peek(previous);
      if (at == null && mayAsk && !graph.isLost(previous, from.clock)) {
        return Answer.NO;
      }
    }
    return Answer.UNKNOWN;
  }

  /** A long task may or may not act for the actor that gave it. */
  private static boolean mayBeOne(Vertex record, Vertex end) {
    Role one = record.type.role;
    Role other = end.type.role;
    return (one.mayActForAnother() || other.mayActForAnother())
        && !Collections.disjoint(one.kinds(), other.kinds());
  }

  /** One thread runs many strands, so only the links between its records tell them apart. */
  static boolean isThreads(Vertex record) {
    return record.onStrand && record.type.role.nature() == Role.Nature.THREAD;
  }
}
