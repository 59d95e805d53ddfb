package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one walk or search across the crossings that it meets. It follows the sure links first, and
 * keeps the others for {@link #guess}. A path that is found after that is only a possible one.
 */
final class SearchCrossings {
  /** The side of the walk or search that goes forward. */
  interface Ahead {
    void reachRead(Vertex read, Reached.Visit write);
  }

  /** The side that goes back. */
  interface Behind {
    void reachWrite(long write, Reached.Visit read);
  }

  /** A write that was reached going forward, or a read that was reached going back. */
  private record End(Reached.Visit visit, CrossingRecord fields, boolean isWrite) {}

  private final Graph graph;
  private final Ahead ahead;
  private final Behind behind;
  private final long since;
  private final long skew;
  final PositionJoin positions;
  private final Exits exits;

  private final List<End> unasked = new ArrayList<>(0);

  /** The exits and entrances that something may fit, and that have not been followed. */
  private final List<End> unlinked = new ArrayList<>(0);

  /** The entrances that have been followed to only some of the exits that they fit. */
  private final List<End> narrowed = new ArrayList<>(0);

  private final ServedCalls served = new ServedCalls();
  private final List<Runnable> unsureLinks = new ArrayList<>(0);
  private final IntSet nodesReached = new IntArraySet(0);
  private long latestEntrance = Long.MIN_VALUE;

  /** Whether the read of an unsure link may soon turn out to be another write's. */
  private boolean awaitsPlacing;

  private boolean entranceAwaitsPlacing;

  /** Why a path is only possible. It is null until {@link #guess} has been called. */
  @Nullable Doubt doubt;

  boolean metWrite;
  boolean metJournalRead;

  /** Whether some slice could not tell of a write's reads, or of a read's write. */
  boolean lacksReads;

  boolean lacksWrites;

  SearchCrossings(Graph graph, long since, long until, Ahead ahead, Behind behind) {
    this.graph = graph;
    this.ahead =
        (read, write) -> {
          nodesReached.add(read.node());
          ahead.reachRead(read, write);
        };
    this.behind =
        (write, read) -> {
          nodesReached.add(Stamp.node(write));
          behind.reachWrite(write, read);
        };
    this.since = since;
    skew = graph.skewSince(since);
    positions = new PositionJoin(graph, since, until);
    exits = new Exits(graph, positions, since, until);
  }

  void noteIfWrite(Reached.Visit visit) {
    if (CrossingRecord.isWrite(visit.record.type)) {
      CrossingRecord write = new CrossingRecord(visit.record);
      metWrite = true;
      unasked.add(new End(visit, write, true));
    }
  }

  void noteIfRead(Reached.Visit visit) {
    if (CrossingRecord.isUnstampedRead(visit.record)
        || CrossingRecord.isRepeatedRead(visit.record.type)) {
      CrossingRecord read = new CrossingRecord(visit.record);
      metJournalRead |= read.transport == Transport.JOURNAL;
      unasked.add(new End(visit, read, false));
    }
  }

  /** Notes that the side that goes back has come to a record again, by another way. */
  void reachAgain(Reached.Visit known, Reached.Visit via) {
    if (served.reachAgain(known, via)) {
      narrowed.removeIf(end -> end.visit.lastCrossed == known.lastCrossed && unlinked.add(end));
    }
  }

  void addPossibleRead(Vertex read, Reached.Visit write) {
    unsureLinks.add(() -> ahead.reachRead(read, write));
  }

  /** Asks what {@link #cross} needs. Returns whether it is here. */
  boolean ask() {
    return unasked.isEmpty() || positions.want(unasked.stream().map(End::fields).toList());
  }

  /** Follows the sure links that have been fetched. Returns whether it has looked at any end. */
  boolean cross() {
    if (unasked.isEmpty()) {
      return false;
    }
    List<End> ready = new ArrayList<>();
    unasked.removeIf(end -> positions.isHere(end.fields) && ready.add(end));
    for (End end : ready) {
      if (end.isWrite) {
        crossForward(end);
      } else {
        crossBack(end);
      }
      if (exits.mayHavePartner(end.fields)) {
        unlinked.add(end);
      }
    }
    return !ready.isEmpty();
  }

  private void crossForward(End write) {
    for (Vertex read : positions.readsOf(write.fields, true)) {
      ahead.reachRead(read, write.visit);
    }
    for (Vertex read : positions.readsOf(write.fields, false)) {
      addPossibleRead(read, write.visit);
      awaitsPlacing |= positions.awaitsPlacing(new CrossingRecord(read));
    }
    lacksReads |= positions.mayLackReads(write.fields);
  }

  private void crossBack(End read) {
    PositionJoin.Sources sources = positions.sourcesOf(read.fields);
    for (PositionJoin.Write write : sources.writes()) {
      if (sources.sure()) {
        behind.reachWrite(write.id(), read.visit);
      } else {
        unsureLinks.add(() -> behind.reachWrite(write.id(), read.visit));
        awaitsPlacing |= positions.awaitsPlacing(read.fields);
      }
    }
    if (positions.isEntrance(read.fields)) {
      latestEntrance = Math.max(latestEntrance, read.visit.record.clock);
      lacksWrites |= sources.partial();
      entranceAwaitsPlacing |= positions.awaitsPlacing(read.fields);
    }
  }

  /** Whether a crossing has led to a node for which some loss counts. */
  boolean hasReachedLoss(long from, long to) {
    return !nodesReached.isEmpty()
        && nodesReached
            .intStream()
            .anyMatch(it -> graph.coverage.seenFromReached(it).lacksRecords(from, to));
  }

  /** Whether an entrance that was reached may have a write that is lost, on whatever node. */
  boolean mayHaveLostWrite() {
    return latestEntrance != Long.MIN_VALUE
        && (lacksWrites || graph.coverage.mayLackWrite(since, latestEntrance + skew));
  }

  /**
   * The clock of the first write, or of the last read, whose sure links have yet to be followed.
   */
  long frontAhead(boolean ofWrites) {
    return front(unasked, ofWrites);
  }

  /** The same for the exits, or the entrances, that {@link #guess} has yet to follow. */
  long frontUnlinked(boolean ofExits) {
    return front(unlinked, ofExits);
  }

  /** The clocks of the exits that may soon have a position. */
  LongStream clocksAwaited() {
    return side(unlinked, true)
        .filter(exit -> exits.doubtOf(exit.fields) == Doubt.UNDECIDED)
        .mapToLong(exit -> exit.visit.record.clock);
  }

  private static long front(List<End> ends, boolean ofWrites) {
    long front = ofWrites ? Long.MAX_VALUE : Long.MIN_VALUE;
    for (End end : ends) {
      long clock = end.visit.record.clock;
      if (end.isWrite == ofWrites) {
        front = ofWrites ? Math.min(front, clock) : Math.max(front, clock);
      }
    }
    return front;
  }

  private static Stream<End> side(List<End> ends, boolean writes) {
    return ends.stream().filter(end -> end.isWrite == writes);
  }

  /** Why an exit of the forward side may be an entrance of the backward side, or null. */
  @Nullable Doubt sidesMayMeet() {
    Doubt found = null;
    for (End exit : side(unlinked, true).toList()) {
      graph.spendOnPairs(unlinked.size() / 4);
      if (side(unlinked, false)
          .anyMatch(
              entrance ->
                  served.allows(exit.fields, entrance.fields, entrance.visit)
                      && exits.fits(exit.fields, entrance.fields))) {
        found = Doubt.first(found, exits.doubtOf(exit.fields));
      }
    }
    return found == null ? null : Doubt.first(doubt, found);
  }

  /** Whether a path between two sides could begin and end with what they have met so far. */
  boolean mayJoinSides() {
    return !unsureLinks.isEmpty() || frontUnlinked(true) - skew <= frontUnlinked(false);
  }

  /**
   * Follows every link that is only possible. Returns whether there was any end to look at. It
   * throws while it waits.
   */
  boolean guess() {
    return guess(List.copyOf(unlinked));
  }

  /**
   * The same, but for the exits. One side must make all guesses of a path, to keep them in step.
   */
  boolean guessBackward() {
    return guess(side(unlinked, false).toList());
  }

  private boolean guess(List<End> ends) {
    if (unsureLinks.isEmpty() && ends.isEmpty()) {
      return false;
    }
    List<List<CrossingRecord>> partners =
        ends.stream().map(end -> exits.partnersOf(end.fields)).toList();
    doubt = Doubt.first(doubt, awaitsPlacing ? Doubt.UNDECIDED : Doubt.CROSSING);
    List<Runnable> links = List.copyOf(unsureLinks);
    unlinked.removeAll(new HashSet<>(ends));
    unsureLinks.clear();
    links.forEach(Runnable::run);
    for (int at = 0; at < ends.size(); at++) {
      End end = ends.get(at);
      boolean isNarrowed = false;
      for (CrossingRecord partner : partners.get(at)) {
        if (!end.isWrite && !served.allows(partner, end.fields, end.visit)) {
          if (!isNarrowed && !narrowed.contains(end)) {
            narrowed.add(end);
          }
          isNarrowed = true;
          continue;
        }
        doubt = Doubt.first(doubt, exits.doubtOf(end.isWrite ? end.fields : partner));
        if (end.isWrite) {
          ahead.reachRead(partner.record, end.visit);
        } else {
          behind.reachWrite(partner.record.id, end.visit);
        }
      }
    }
    return true;
  }

  /** Whether a link may be missing that {@link #guess} would follow, or that a loss hides. */
  boolean hasUnsureEnds() {
    return !unsureLinks.isEmpty() || !unlinked.isEmpty() || mayHaveLostWrite();
  }

  /**
   * Whether an entrance's write may soon have a position. That write may be older than this time.
   */
  boolean mayLearnWrite() {
    return entranceAwaitsPlacing;
  }

  /** Whether {@link #guess} may have left out a link. */
  boolean lacksGuesses() {
    return exits.partial;
  }
}
