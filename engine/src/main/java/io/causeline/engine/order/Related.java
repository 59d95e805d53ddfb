package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.rules.Relation;
import io.causeline.wire.EventKind;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Walks out from one event through all that may be related to it within some time. Where a key has
 * very many events, that costs less than a search for each of them. Every record that is related is
 * met, and so may be some that are not.
 */
public final class Related {
  /** A walk gets this share of a search's budget, since its key has many to make. */
  private static final int SHARE = 16;

  private static final int FETCHED_WITH_ONE = 32;

  private record Key(long event, Relation relation, long from, long to) {}

  private final Graph graph;
  private final Relation relation;
  private final Vertex event;
  private final long from;
  private final long to;
  private final @Nullable Cone future;
  private final Reached reached;

  /** Going back: the records that those reached name, and that are yet to be looked up. */
  private final LongArrayList links = new LongArrayList();

  private final List<Reached.Visit> edges = new ArrayList<>();
  private final SearchCrossings crossings;

  /** Going back: the reads of journals, whose {@code persists} have yet to be looked up. */
  private final List<CrossingRecord> journalReads = new ArrayList<>(0);

  /** And these writes, whose {@code persists} precede a read of their actor's later events too. */
  private final List<CrossingRecord> awaitedWrites = new ArrayList<>(0);

  private boolean metRecovery;
  private int expanded;
  private @Nullable Doubt doubt;

  private Related(Graph graph, Vertex event, Relation relation, long from, long to) {
    this.graph = graph;
    this.event = event;
    this.relation = relation;
    this.from = from;
    this.to = to;
    future = relation.forward() ? new Cone(graph, event, walk(), to, 2, any -> true) : null;
    reached = future != null ? future.reached : new Reached(-1);
    crossings =
        new SearchCrossings(graph, from, to, this::reachRead, (write, read) -> links.add(write));
    if (future == null) {
      reached.add(event, null);
    } else {
      Persisted persisted = Persisted.of(graph, event);
      persisted.reads().forEach(read -> reach(read, reached.inOrder.get(0)));
      doubt = persisted.doubt();
      if (!relation.causal() && event.type.event() == EventKind.PERSIST) {
        reachRecoveries();
      }
    }
  }

  private void reachRecoveries() {
    long written = event.clock - graph.coverage.crossings().writtenEarlierBy(event.clock);
    if (graph.coverage.crossings().mayHaveRecovered(written - graph.skewSince(written))) {
      for (Recoveries.Reading reading : Recoveries.readingsOf(graph, event)) {
        reading.recoveries().others().forEach(it -> reach(it, reached.inOrder.get(0)));
        if (reading.recoveries().unsure()) {
          doubt(Doubt.HAND_OFF);
        }
      }
    }
  }

  /**
   * Gives the records between two clocks to {@code settles}, nearest first, until it says yes. It
   * throws while it waits, and then begins again with the first.
   *
   * @return why a record that is related may not have been given; null if none can be missing
   */
  public static @Nullable Doubt offer(
      Graph graph, long event, Relation relation, long from, long to, Predicate<Vertex> settles) {
    Vertex first = graph.find(event, relation.causal() ? Walk.CAUSES : Walk.ORDER, from);
    if (first == null) {
      return Doubt.ORDER;
    }
    Related walk =
        graph.resume(
            new Key(event, relation, from, to),
            () -> new Related(graph, first, relation, from, to));
    int offered = 1;
    do {
      for (; offered < walk.reached.size(); offered++) {
        graph.spend(1);
        if (settles.test(walk.reached.inOrder.get(offered).record)) {
          return null;
        }
      }
      if (walk.reached.size() > graph.budget / SHARE) {
        return Doubt.SEARCH;
      }
    } while (walk.grow());
    return walk.doubt;
  }

  /** Whether a record that is sought may be related. It throws while it waits. */
  static boolean mayReach(
      Graph graph, long event, Relation relation, long from, long to, Predicate<Vertex> sought) {
    return whyMayReach(graph, event, relation, from, to, sought) != null;
  }

  /** Null if none can be. */
  static @Nullable Doubt whyMayReach(
      Graph graph, long event, Relation relation, long from, long to, Predicate<Vertex> sought) {
    boolean[] found = {false};
    Doubt doubt =
        Related.offer(
            graph,
            event,
            relation,
            from,
            to,
            record -> {
              found[0] = graph.hasAskedArchivesEnough() || sought.test(record);
              return found[0];
            });
    return found[0] ? Doubt.ORDER : doubt;
  }

  private Walk walk() {
    return relation.causal() ? Walk.CAUSES : Walk.ORDER;
  }

  /** Returns false once there is no more to reach. */
  private boolean grow() {
    int before = reached.size();
    for (; expanded < before; expanded++) {
      expand(reached.inOrder.get(expanded));
    }
    if (future != null) {
      future.growUntil(() -> reached.size() > before);
    } else {
      followLinks();
    }
    if (reached.size() > before || crossHandOffs() || followCrossings()) {
      return true;
    }
    // What follows a lost record does not name this walk's records, so nothing shows the loss.
    if (future != null && (future.partial || mayLackLinks())) {
      doubt(Doubt.ORDER);
    }
    if (doubt == null && mayPassIgnoredLoss()) {
      doubt(Doubt.ORDER);
    }
    if (doubt == null && !relation.causal() && mayHaveMissedTwin()) {
      doubt(Doubt.HAND_OFF);
    }
    return false;
  }

  /** A hand-off passes on no cause, so one that is hidden matters only to an order. */
  private boolean mayLackLinks() {
    return graph.coverage.lacksCauses(from, to)
        || (!relation.causal() && graph.coverage.idsHideHandOff(from, to));
  }

  /** A journal passes on no cause. */
  private boolean mayPassIgnoredLoss() {
    long skew = graph.skewSince(from);
    Predicate<Vertex> leadsThere =
        relation.causal()
            ? record -> graph.coverage.isBeyondAssociations(record.node())
            : future != null
                ? record -> Recoveries.mayLeaveView(graph, record)
                : record -> Recoveries.mayEnterView(graph, record, from, from - skew, to + skew);
    return graph.coverage.ignoresLossSince(from - skew) && reached.records().anyMatch(leadsThere);
  }

  private boolean mayHaveMissedTwin() {
    long skew = graph.skewSince(from);
    return future != null
        ? graph.handOffs.mayMissSuccessor(reached.records(), from - skew, to + skew)
        : graph.handOffs.mayMissPredecessor(reached.starts(), from - skew, to + skew);
  }

  private void expand(Reached.Visit visit) {
    Vertex record = visit.record;
    if (relation.causal() && record.type.role.nature() == Role.Nature.OPAQUE) {
      doubt(Doubt.ORDER);
    }
    if (!relation.causal()
        && (future != null ? record.type.handsOver() : record.takesOverSince(from))) {
      edges.add(visit);
      metRecovery |= record.type.mark() == Mark.RECOVERED;
    }
    if (future != null) {
      crossings.noteIfWrite(visit);
    } else if (CrossingRecord.isUnstampedRead(record)) {
      crossings.noteIfRead(visit);
      CrossingRecord read = new CrossingRecord(record);
      if (read.transport == Transport.JOURNAL) {
        journalReads.add(read);
      }
    } else if (CrossingRecord.isRepeatedRead(record.type)) {
      crossings.noteIfRead(visit);
    } else if (record.type.mark() == Mark.AWAITED_WRITING && !relation.causal()) {
      awaitedWrites.add(new CrossingRecord(record));
    }
    if (future != null || (relation.causal() && record.type.hidesCauses())) {
      return;
    }
    // A repeated read has no cause of its own, so its causes are its step's.
    boolean first = record.id == event.id && !CrossingRecord.isRepeatedRead(record.type);
    if (relation.causal()
        ? first || record.kind() != RecordKind.WAIT
        : record.receivesMessage() || Stamp.isUnknown(record.cause)) {
      links.add(record.cause);
    }
    if (!relation.causal()
        || (record.type.readsResult() && !first)
        || RepeatedReads.mayLieBefore(graph, record, from)) {
      links.add(graph.previousSince(record, from));
    }
  }

  private void followLinks() {
    int before = reached.size();
    LongArrayList elsewhere = new LongArrayList();
    for (int at = 0; at < links.size(); at++) {
      long id = links.getLong(at);
      Graph.Place place = graph.placeOf(id, from);
      if (place == Graph.Place.ELSEWHERE) {
        elsewhere.add(id);
      } else if (place == Graph.Place.LOST) {
        doubt(Doubt.ORDER);
      } else {
        reach(graph.peek(id), null);
      }
    }
    links.clear();
    links.addAll(elsewhere);
    if (reached.size() == before && !elsewhere.isEmpty()) {
      graph.fetch(elsewhere, walk(), from, FETCHED_WITH_ONE);
      throw NotYet.INSTANCE;
    }
  }

  /** What follows a repeated read may be its effect, and does not name it. */
  private void reachRead(Vertex read, Reached.Visit write) {
    if (relation.causal() && CrossingRecord.isRepeatedRead(read.type)) {
      doubt(Doubt.ORDER);
    } else {
      reach(read, write);
    }
  }

  private void reach(@Nullable Vertex record, Reached.@Nullable Visit via) {
    if (record == null || reached.of(record.id) != null) {
      return;
    }
    if (future == null && record.clock >= from) {
      graph.spend(Graph.WORK_PER_RECORD);
      graph.noteReached();
      reached.add(record, via);
    } else if (future != null && record.clock <= to) {
      future.add(record, via);
    }
  }

  /** Returns whether there were any. */
  private boolean crossHandOffs() {
    long skew = graph.skewSince(from);
    if (edges.isEmpty()) {
      return false;
    } else if (!graph.handOffs.want(
        edges.stream().map(edge -> edge.record), from - skew, to + skew)) {
      throw NotYet.INSTANCE;
    }
    for (Reached.Visit edge : edges) {
      HandOffs.Crossing crossing =
          graph.handOffs.everyWayAcross(edge.record, from - skew, to + skew);
      if (crossing.unsure()) {
        doubt(edge.record.type.isOfName() ? Doubt.ID : Doubt.HAND_OFF);
      } else if (crossing.partial() || (future == null && graph.coverage.lacksLinks(from, to))) {
        doubt(Doubt.ORDER);
      }
      crossing.others().forEach(other -> reach(other, edge));
    }
    edges.clear();
    return true;
  }

  /** Returns whether there were any. */
  private boolean followCrossings() {
    List<CrossingRecord> positioned = new ArrayList<>(journalReads);
    boolean hasLeftJournal = crossings.metJournalRead || metRecovery;
    positioned.addAll(hasLeftJournal ? awaitedWrites : List.of());
    boolean here = crossings.positions.wantConfirmations(positioned);
    if (!crossings.ask() || !here) {
      throw NotYet.INSTANCE;
    }
    positioned.stream()
        .flatMap(crossings.positions::confirmationsOf)
        .forEach(confirmation -> links.add(confirmation.record.previous));
    journalReads.clear();
    if (hasLeftJournal) {
      awaitedWrites.clear();
    }
    if (crossings.cross() || !links.isEmpty()) {
      return true;
    } else if (crossings.lacksReads
        || crossings.lacksGuesses()
        || crossings.hasReachedLoss(from, to)) {
      doubt(Doubt.ORDER);
    } else if (crossings.mayHaveLostWrite()) {
      doubt(doubt == null && crossings.mayLearnWrite() ? Doubt.UNDECIDED : Doubt.ORDER);
    }
    return doubt == null && crossings.guess();
  }

  private void doubt(Doubt more) {
    doubt = doubt == null ? more : doubt;
  }
}
