package io.causeline.engine.order;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.rules.Relation;
import io.causeline.wire.RecordKind;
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
  private final List<Reached.Visit> repeatedReads = new ArrayList<>(0);

  /** The records whose step may have made such a read after the cause that they name. */
  private final List<Reached.Visit> afterLooks = new ArrayList<>(0);

  private final Vertex from;
  private final @Nullable Passage passage;
  private final ThreadStretches stretches;
  private final Persisted persisted;
  private final SearchCrossings crossings;

  /** Nothing earlier can be an effect of the first event. */
  private final long earliest;

  private final long lastClock;
  private final int limit;
  private int expanded;
  private boolean whole = true;
  private boolean endsInStream;
  private Reached.@Nullable Visit found;

  private Causes(
      Graph graph, Vertex from, Vertex to, @Nullable Through through, OwnActors own, int limit) {
    this.graph = graph;
    this.from = from;
    this.limit = limit;
    lastClock = to.clock;
    passage = through == null ? null : new Passage(graph, from, to, through, own);
    stretches = new ThreadStretches(graph, from, to, through, own);
    persisted = Persisted.of(graph, from);
    earliest = earliestEffect(graph, from);
    crossings =
        new SearchCrossings(
            graph,
            earliest,
            to.clock + graph.skewSince(earliest),
            (read, write) -> {},
            (write, read) -> follow(write, true, read));
    walk.add(to, null);
  }

  private static long earliestEffect(Graph graph, Vertex event) {
    Persisted persisted = Persisted.of(graph, event);
    long clock = persisted.earliest(event);
    if (persisted.doubt() != null) {
      // A read that was not found may be as early as the write.
      clock = Math.min(clock, Math.max(0, event.clock - Timing.WRITE_AWAITED));
    }
    long skew = graph.skewSince(clock);
    return graph.coverage.mayCross(clock - skew, Long.MAX_VALUE) ? clock - skew : clock;
  }

  /**
   * Whether {@code a} causes the record {@code b}, by way of the named actors and their own two.
   */
  public static Order causes(Graph graph, Vertex a, long b, @Nullable Through through) {
    long earliest = earliestEffect(graph, a);
    Vertex to = graph.find(b, Walk.CAUSES, earliest);
    if (to == null) {
      return graph.isLost(b, earliest) ? Order.unknown(Doubt.ORDER) : Order.NO;
    }
    return ThroughCrossings.decide(graph, a, to, through, true, way -> prove(graph, a, to, way));
  }

  private static Order prove(Graph graph, Vertex a, Vertex to, @Nullable Through through) {
    return OwnActors.prove(
        graph,
        a,
        to,
        through,
        own -> new Causes(graph, a, to, through, own, graph.budget).decide(a));
  }

  /** A record and all that may cause it from a time on. Null unless every one is known. */
  public static @Nullable List<Vertex> allSince(Graph graph, Vertex record, long from, int limit) {
    Vertex neverMet = new Vertex(Stamp.NONE, from, record.type, record.onStrand, record.actor);
    Causes causes = new Causes(graph, neverMet, record, null, OwnActors.ON_TRUST, limit);
    causes.expandAll();
    causes.followOverruns();
    causes.followGuesses();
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
    if (found == null && crossings.hasUnsureEnds() && mayCauseWrite(a)) {
      followGuesses();
    }
    Doubt refused = passage == null ? null : Doubt.first(passage.doubt, stretches.doubt());
    refused = Doubt.first(refused, crossings.metJournalRead ? persisted.doubt() : null);
    if (whole && found == null && refused == null) {
      return Order.NO;
    } else if ((crossings.doubt != null || endsInStream)
        && Search.before(graph, a, walk.inOrder.get(0).record.id, null).answer() == Answer.NO) {
      // A stream may hide causes, but not order.
      return Order.NO;
    } else if (crossings.doubt != null) {
      return Order.unknown(crossings.doubt);
    } else if (crossings.mayHaveLostWrite() && crossings.mayLearnWrite()) {
      return Order.unknown(Doubt.UNDECIDED);
    }
    boolean expired = graph.isOld(a.clock);
    return Order.unknown(
        walk.size() > limit
            ? Doubt.SEARCH
            : refused != null ? refused : expired ? Doubt.EXPIRED : Doubt.ORDER);
  }

  /**
   * What set up a task that overran may or may not cause its later sends. So may a polling thread's
   * read, and a look into a record that no message has brought. These are tried last.
   */
  private void followOverruns() {
    while (!(overruns.isEmpty() && repeatedReads.isEmpty() && afterLooks.isEmpty())
        && found == null) {
      for (Reached.Visit visit : afterLooks) {
        follow(visit.record.previous, false, visit);
      }
      afterLooks.clear();
      for (Reached.Visit look : repeatedReads) {
        // Its first read is tried anyway, and by the way that a `through` has to judge.
        if (passage == null || !RepeatedReads.hasComeByMessages(graph, look.record, earliest)) {
          crossings.noteIfRead(look);
        }
      }
      repeatedReads.clear();
      for (Reached.Visit visit : overruns) {
        follow(visit.record.cause, false, visit);
        noteIfRead(visit);
      }
      overruns.clear();
      expandAll();
    }
  }

  private void followGuesses() {
    while (found == null && walk.size() <= limit && crossings.guess()) {
      expandAll();
      followOverruns();
    }
    whole &= !crossings.lacksGuesses() && !crossings.mayHaveLostWrite();
  }

  private boolean mayCauseWrite(Vertex event) {
    return persisted.mayLeadBack()
        || Related.mayReach(
            graph,
            event.id,
            Relation.CAUSES,
            earliest,
            lastClock + graph.skewSince(earliest),
            record -> CrossingRecord.isWrite(record.type));
  }

  private void noteIfRead(Reached.Visit visit) {
    long id = visit.record.id;
    if (CrossingRecord.isUnstampedRead(visit.record)) {
      crossings.noteIfRead(visit);
      found = persisted.ofItsEvent().stream().anyMatch(read -> read.id == id) ? visit : found;
      whole &= persisted.possible().stream().noneMatch(read -> read.id == id);
    }
  }

  private void expandAll() {
    do {
      expandRecords();
      if (found == null && !crossings.ask()) {
        throw NotYet.INSTANCE;
      }
    } while (found == null && (crossings.cross() || stretches.reconsider()));
  }

  private void expandRecords() {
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
      if (record.kind() == RecordKind.OVERRUN || CrossingRecord.isUntracedRead(record.type)) {
        overruns.add(visit);
      } else if (CrossingRecord.isRepeatedRead(record.type)) {
        repeatedReads.add(visit);
      } else if (record.kind() != RecordKind.WAIT || expanded == 0) {
        follow(record.cause, record.receivesMessage() && record.causeIndex == 0, visit);
        noteIfRead(visit);
      }
      // What came before a read causes what is sent after it, but not the read itself.
      if (record.type.readsResult() && expanded != 0) {
        follow(record.previous, false, visit);
      } else if (RepeatedReads.mayLieBefore(graph, record, earliest)) {
        afterLooks.add(visit);
      }
    }
  }

  private boolean hasEarlierStep(Vertex record) {
    Vertex parent = graph.find(ElementPaths.ownCauseOf(record), Walk.CAUSES, from.clock);
    return (parent == null || parent.clock < from.clock)
        && !ElementPaths.isForElement(graph, record);
  }

  /** A send causes only its own receives. What else hangs on it passes through to its step. */
  private void follow(long cause, boolean asItsReceive, Reached.Visit visit) {
    if (cause == Stamp.NONE || found != null) {
      return;
    }
    boolean crosses =
        CrossingRecord.isAnyRead(visit.record.type)
            && (asItsReceive || cause == visit.record.cause);
    if (cause == from.id) {
      if (stretches.stepBack(visit.stretch, from, crosses, () -> {}) == null) {
        return;
      }
      // Nothing that lies before the first event can lead back to it.
      boolean hidden = from.hidesCausesFrom(visit.record);
      whole &= !hidden;
      found = !hidden && (asItsReceive || from.type.causesWhatFollows()) ? visit : null;
      return;
    }
    Vertex parent = graph.find(cause, Walk.CAUSES, earliest);
    if (parent == null) {
      whole &= !graph.isLost(cause, earliest) || Search.wasMadeBefore(cause, from, persisted);
    } else if (parent.clock >= earliest) {
      if (parent.hidesCausesFrom(visit.record)) {
        whole = false;
        endsInStream = true;
      } else if (walk.of(cause) != null || passage == null || passage.admitsAfterAsking(parent)) {
        reach(parent, visit, crosses);
      }
    }
  }

  private void reach(Vertex parent, Reached.Visit visit, boolean crosses) {
    Runnable retry = () -> reach(parent, visit, crosses);
    walk.addUnlessKnown(
        parent, visit, stretches.stepBack(visit.stretch, parent, crosses, retry), crossings);
  }
}
