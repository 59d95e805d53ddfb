package io.causeline.engine.order;

import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Says whether a path under a {@code through} may pass a record. */
final class Passage {
  private static final int STRAND_RECORDS_MAX = 10_000;

  private final Graph graph;
  private final Vertex from = new Vertex();
  private final Vertex to = new Vertex();
  private @Nullable Function<Vertex, Answer> named;

  /** The records between the two events on their own threads' strands, once they are needed. */
  private @Nullable LongSet ownStrands;

  private boolean ownStrandsAreWhole;

  Passage(Graph graph) {
    this.graph = graph;
  }

  /**
   * {@code through} says whether a record is of a named actor, and is null if all may be passed.
   */
  void between(Vertex earlier, Vertex later, @Nullable Function<Vertex, Answer> through) {
    named = through;
    if (through != null) {
      from.set(earlier);
      to.set(later);
      ownStrands = null;
    }
  }

  Answer admits(Vertex record) {
    if (named == null) {
      return Answer.YES;
    }
    Answer own =
        isThreads(record)
            ? isOnOwnStrand(record)
            : sameActor(record, from).or(sameActor(record, to));
    return own == Answer.YES ? own : own.or(named.apply(record));
  }

  /** An entity is known by its id, whose form may have changed between the two records. */
  private Answer sameActor(Vertex record, Vertex end) {
    if (record.actor == end.actor) {
      return Answer.YES;
    }
    Role one = graph.role(record);
    Role other = graph.role(end);
    boolean comparable =
        one.idComparable() && other.idComparable() && one.idScheme() == other.idScheme();
    boolean entities = graph.isEntity(record) && graph.isEntity(end);
    return !comparable && entities && one.kind().equals(other.kind()) ? Answer.UNKNOWN : Answer.NO;
  }

  private boolean isThreads(Vertex record) {
    return record.onStrand && graph.role(record).nature() == Role.Nature.THREAD;
  }

  /** One thread runs many strands, so only the links between its records tell them apart. */
  private Answer isOnOwnStrand(Vertex record) {
    if (ownStrands == null) {
      ownStrands = new LongOpenHashSet();
      ownStrandsAreWhole = true;
      addStrand(from, true, ownStrands);
      addStrand(to, false, ownStrands);
    }
    return ownStrands.contains(record.id)
        ? Answer.YES
        : ownStrandsAreWhole ? Answer.NO : Answer.UNKNOWN;
  }

  private void addStrand(Vertex end, boolean forward, LongSet into) {
    Vertex at = new Vertex();
    long id = isThreads(end) ? end.id : Stamp.NONE;
    for (int left = STRAND_RECORDS_MAX; id != Stamp.NONE; left--) {
      if (left == 0 || !graph.load(id, at)) {
        ownStrandsAreWhole &=
            left > 0 && graph.log().isExpired(id) && from.clock > graph.log().horizon();
        return;
      }
      if (at.clock < from.clock || at.clock > to.clock) {
        return;
      }
      into.add(id);
      // An excerpt may end before its strand did.
      ownStrandsAreWhole &= !(forward && at.kept);
      id = forward ? at.next : at.previous;
    }
  }
}
