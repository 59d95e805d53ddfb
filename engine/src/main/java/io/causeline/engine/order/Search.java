package io.causeline.engine.order;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides happened-before by searching from both ends, between the two clocks.
 *
 * <p>The sides meet on a record, or on an actor that the forward side reached no later than the
 * backward side left it. "No" needs one of two proofs: nothing was lost between the clocks and the
 * sides have passed each other, or the later event's whole past since then has been seen. No
 * message carries the clock across a hand-off, so along a path it can fall by the clocks' error,
 * and every bound here is wider by that much, unless it is known that no clock fell.
 */
public final class Search {
  /**
   * A search of old time, or one that cannot end in "no" by crossing, gets this share of the
   * budget.
   */
  private static final int SHARE_WHEN_IN_DOUBT = 32;

  private static final int SHARE_AGAINST_CLOCKS = 256;

  /** That small share is for the many searches that a large skew brings. A few get this one. */
  private static final int SHARE_WHEN_EXTENDED = 8;

  /** Each record of an old time costs reads of every monitor's disk. */
  private static final int OLD_RECORDS_MAX = 2_000;

  /** What follows an old event is mostly so little that the other side need not be asked. */
  private static final int OLD_RECORDS_FIRST = 96;

  /** After so many rounds with one side, both together end a search sooner. */
  private static final int OLD_ROUNDS_FIRST = 8;

  private static final int FEW_AHEAD = 16;
  private static final int FIRST_LIMIT = 32;
  private static final int LIMIT_MAX = 4096;
  private static final int ROUNDS_MAX = 400;

  /** Each finder of a wildcard can lead to every end, so links are followed before they pile up. */
  private static final int LINKS_AT_ONCE = 100_000;

  private record Key(
      long a, long b, @Nullable Through through, OwnActors own, RepeatedReads reads) {}

  /** A record that the backward side has yet to reach, from one that it has. */
  record Link(long record, Reached.Visit from, boolean crosses) {
    Link(long record, Reached.Visit from) {
      this(record, from, from.record.cause == record && CrossingRecord.isAnyRead(from.record.type));
    }
  }

  /**
   * Two namesakes' records in different actor systems, which join the sides if they are in order.
   */
  private record Meeting(Reached.Visit forward, Reached.Visit backward) {}

  private final Graph graph;
  private final Vertex from;
  private final Vertex to;
  private final long skew;
  private final long fall;

  /** No earlier hand-off matters. */
  private final long since;

  /** The backward side goes no further back than this. */
  private final long earliest;

  /** The first event's clock, or that of a query which has read it before it was confirmed. */
  private final long begins;

  private final boolean old;
  private final Persisted persisted;
  private final SearchCrossings crossings;
  private final RepeatedReads repeated;
  private final Passage passage;
  private final ElementPaths elements;
  private final ThreadStretches stretches;
  private final Cone forward;
  private final Reached backward = new Reached(-1);
  private final ArrayDeque<Link> links = new ArrayDeque<>();
  private final List<Link> elsewhere = new ArrayList<>();
  private final List<Reached.Visit> edges = new ArrayList<>();

  /**
   * Few writes are recovered in the searched time, and few names found free, so these wait until
   * the sides have passed.
   */
  private final List<Reached.Visit> writes = new ArrayList<>();

  private final ArrayDeque<Meeting> meetings = new ArrayDeque<>();
  private int forwardSeen;
  private int limit = FIRST_LIMIT;
  private int rounds;
  private int oldRecordsAsked;
  private boolean pastIsWhole = true;

  /** An earlier incarnation of each of these records' actors may lie in whatever was lost. */
  private final List<Vertex> takingOver = new ArrayList<>(0);

  private boolean forwardIsSure = true;

  /** A record could not be fetched, though no loss is known that it could lie in. */
  private boolean lostLink;

  private boolean handOffInDoubt;

  /** One of those is on the forward side. */
  private boolean handOffAheadInDoubt;

  private boolean extended;
  private @Nullable Order result;

  private Search(
      Graph graph,
      Vertex from,
      Vertex to,
      @Nullable Through through,
      OwnActors own,
      RepeatedReads repeated) {
    this.graph = graph;
    this.repeated = repeated;
    this.from = from;
    this.to = to;
    persisted = Persisted.of(graph, from);
    begins = persisted.earliest(from);
    skew = graph.skewSince(Math.min(begins, to.clock));
    fall = graph.fallSince(Math.min(begins, to.clock));
    passage = new Passage(graph, from, to, through, own);
    elements = new ElementPaths(from, to, through);
    stretches = new ThreadStretches(graph, from, to, through, own);
    since = begins - skew;
    earliest = begins - fall;
    old = graph.isOld(since);
    forward =
        new Cone(
            graph,
            from,
            Walk.ORDER,
            to.clock + fall,
            2,
            record -> !isSurelyEarlier(graph, to, record) && admitsForward(record, false));
    crossings =
        new SearchCrossings(
            graph,
            since,
            to.clock + skew,
            this::reachForward,
            (write, read) -> links.add(new Link(write, read, true)));
    Reached.Visit first = forward.reached.inOrder.get(0);
    persisted.sure().forEach(read -> reachForward(read, first));
    persisted.possible().forEach(read -> crossings.addPossibleRead(read, first));
    seeForward();
    goOnFrom(backward.add(to, null));
  }

  /**
   * Whether {@code a} happened before the record {@code b}, by way of the named actors and their
   * own two. Nothing that led to {@code a} is used, so it may be made from a cell.
   */
  public static Order before(Graph graph, Vertex a, long b, @Nullable Through through) {
    Persisted persisted = Persisted.of(graph, a);
    if (a.id == b || wasMadeBefore(b, a, persisted)) {
      return Order.NO;
    }
    Order order = before(graph, a, persisted.earliest(a), b, through);
    if (order.answer() != Answer.YES && a.type.event() == EventKind.PERSIST) {
      order = Recoveries.orByRecovery(order, graph, a, b, through);
    }
    Doubt unread = persisted.doubt();
    return order.answer() == Answer.NO && unread != null ? Order.unknown(unread) : order;
  }

  private static Order before(
      Graph graph, Vertex a, long begins, long b, @Nullable Through through) {
    long notBefore = begins - graph.fallSince(begins);
    Vertex later = graph.find(b, Walk.ORDER, notBefore);
    if (later == null) {
      return graph.isLost(b, notBefore)
          ? Order.unknown(graph.isOld(a.clock) ? Doubt.EXPIRED : Doubt.ORDER)
          : Order.NO;
    }
    if (begins > later.clock + graph.fallSince(later.clock) || isBeforeFirst(graph, a, later)) {
      return Order.NO;
    }
    return RepeatedReads.decide(
        graph,
        a,
        later,
        through,
        reads ->
            ThroughCrossings.decide(
                graph, a, later, through, false, way -> prove(graph, a, later, way, reads)));
  }

  /** A node's records have ids in their order, so this needs no question and no clock. */
  static boolean wasMadeBefore(long record, Vertex first, Persisted persisted) {
    return Stamp.isRecord(record)
        && Stamp.node(record) == first.node()
        && record < first.id
        && !persisted.mayLeadBack();
  }

  /** Whether their own nodes' clocks show that a record cannot follow the first event. */
  private static boolean isBeforeFirst(Graph graph, Vertex first, Vertex record) {
    return isSurelyEarlier(graph, record, first) && !Persisted.of(graph, first).mayLeadBack();
  }

  private static boolean isSurelyEarlier(Graph graph, Vertex one, Vertex other) {
    return one.clock < other.clock
        && one.clock + graph.handOffs.skewBetween(one, other) < other.clock;
  }

  private static Order prove(
      Graph graph, Vertex a, Vertex later, @Nullable Through through, RepeatedReads reads) {
    return OwnActors.prove(
        graph,
        a,
        later,
        through,
        own ->
            graph
                .resume(
                    new Key(a.id, later.id, through, own, reads),
                    () -> new Search(graph, a, later, through, own, reads))
                .run());
  }

  private Order run() {
    links.addAll(elsewhere);
    elsewhere.clear();
    while (result == null) {
      boolean forwardIsHere = forward.absorb();
      seeForward();
      followLinks();
      if (result == null
          && !(crossHandOffs() || crossings.cross() || meetOnEntity() || stretches.reconsider())) {
        if (!forwardIsHere) {
          throw NotYet.INSTANCE;
        }
        result = conclude();
        if (result == null) {
          ask();
        }
      }
    }
    return result;
  }

  private void seeForward() {
    for (; forwardSeen < forward.reached.size() && result == null; forwardSeen++) {
      Reached.Visit visit = forward.reached.inOrder.get(forwardSeen);
      meet(visit, backward, true);
      crossings.noteIfWrite(visit);
      if (visit.record.type.handsOver()) {
        (visit.record.type.boundsIncarnation() ? edges : writes).add(visit);
      }
    }
  }

  private void followLinks() {
    while (!links.isEmpty() && result == null) {
      Link link = links.element();
      if (wasMadeBefore(link.record, from, persisted)) {
        elements.noteEarlyCauseOf(links.remove().from.record);
        continue;
      }
      Graph.Place place = graph.placeOf(link.record, earliest);
      links.remove();
      Vertex record = graph.peek(link.record);
      if (link.record == from.id) {
        reachBack(from, link);
      } else if (place == Graph.Place.ELSEWHERE) {
        elsewhere.add(link);
      } else if (record == null) {
        pastIsWhole &= place == Graph.Place.EARLIER;
        lostLink |= place == Graph.Place.LOST && graph.isAnswerMissing(link.record);
        elements.noteEarlyCauseOf(link.from.record);
      } else if (record.clock < earliest || isBeforeFirst(graph, from, record)) {
        elements.noteEarlyCauseOf(link.from.record);
      } else if (passage.admits(record) && elements.admitsBackward(record, link)) {
        reachBack(record, link);
      }
    }
  }

  private void reachBack(Vertex record, Link link) {
    ThreadStretches.State stretch =
        stretches.stepBack(link.from.stretch, record, link.crosses, () -> links.add(link));
    Reached.Visit visit = backward.addUnlessKnown(record, link.from, stretch, crossings);
    if (visit != null) {
      goOnFrom(visit);
    }
  }

  private void goOnFrom(Reached.Visit visit) {
    Vertex record = visit.record;
    graph.noteReached();
    meet(visit, forward.reached, false);
    if (repeated.letsCrossAt(record)) {
      crossings.noteIfRead(visit);
    }
    if (record.takesOverSince(since)) {
      takingOver.add(record);
      edges.add(visit);
    }
    if (elements.followsCause(record)) {
      links.addFirst(new Link(record.cause, visit));
    }
    long previous = graph.previousSince(record, since);
    if (previous != Stamp.NONE && elements.followsPrevious(record) && mayHaveHeard(record)) {
      links.add(new Link(previous, visit));
    }
  }

  /**
   * Whether the first event may lead to an actor's records before this one. If they took only older
   * messages, as in a backlog, the search need not go through them slice by slice.
   */
  private boolean mayHaveHeard(Vertex record) {
    return !record.hadNotHeardOf(from, earliest)
        // A lost node's clock may be wrong, and then its stamps make old news of new messages.
        || graph.coverage.lacksLinks(since, record.clock);
  }

  private void meet(Reached.Visit visit, Reached other, boolean isForward) {
    Vertex record = visit.record;
    Reached.Visit same = other.of(record.id);
    Reached own = isForward ? forward.reached : backward;
    Reached.Visit opposite =
        same != null || !own.isInActorsOrder(record) || elements.restricts(record)
            ? same
            : other.bestOf(record);
    if (opposite != null) {
      Meeting meeting = isForward ? new Meeting(visit, opposite) : new Meeting(opposite, visit);
      if (same == null && !opposite.record.sharesHomeWith(record)) {
        meetings.add(meeting);
      } else if (meeting.forward.record.id <= meeting.backward.record.id) {
        join(meeting);
      }
    }
  }

  private void join(Meeting meeting) {
    if (!stretches.allows(meeting.forward, meeting.backward, () -> join(meeting))) {
      // The forward side keeps one way to each record, so the other must look for a better one.
      forwardIsSure = false;
      return;
    }
    LongArrayList path = meeting.forward.trace();
    LongArrays.reverse(path.elements(), 0, path.size());
    path.size(path.size() - (path.topLong() == meeting.backward.record.id ? 1 : 0));
    path.addAll(meeting.backward.trace());
    Doubt doubt = Doubt.first(crossings.doubt, elements.hasGuessed() ? Doubt.CROSSING : null);
    result = doubt == null ? Order.along(path) : Order.unknown(doubt);
  }

  /** Returns whether it has reached more. */
  private boolean crossHandOffs() {
    boolean crossed = false;
    for (Iterator<Reached.Visit> all = edges.iterator();
        all.hasNext() && result == null && links.size() < LINKS_AT_ONCE; ) {
      Reached.Visit edge = all.next();
      graph.spendOnPairs(1);
      if (graph.handOffs.isHere(edge.record, since, to.clock + skew)) {
        HandOffs.Crossing crossing =
            graph.handOffs.everyWayAcross(edge.record, since, to.clock + skew);
        all.remove();
        if (!edge.record.type.isOfName()) {
          handOffInDoubt |= crossing.unsure();
          handOffAheadInDoubt |= crossing.unsure() && edge.record.type.handsOver();
        } else if (crossing.unsure()) {
          passage.doubt = Doubt.first(passage.doubt, Doubt.ID);
        }
        lostLink |= crossing.partial();
        for (Vertex other : crossing.others()) {
          crossed = true;
          if (edge.record.type.takesOver()) {
            links.add(new Link(other.id, edge));
          } else {
            reachForward(other, edge);
          }
        }
      }
    }
    return crossed;
  }

  private void reachForward(Vertex start, Reached.Visit stop) {
    if (start.clock <= to.clock + fall
        && forward.reached.of(start.id) == null
        && !isSurelyEarlier(graph, to, start)
        && repeated.letsCrossAt(start)
        && admitsForward(start, CrossingRecord.isAnyRead(start.type))) {
      forward.add(start, stop);
    }
  }

  private boolean admitsForward(Vertex record, boolean byCrossing) {
    return passage.admits(record) && elements.admitsForward(record, byCrossing);
  }

  /** Returns whether the sides have met. */
  private boolean meetOnEntity() {
    for (; !meetings.isEmpty() && result == null; meetings.remove()) {
      Meeting meeting = meetings.element();
      Answer inOrder = graph.handOffs.inOrder(meeting.forward.record, meeting.backward.record);
      handOffInDoubt |= inOrder == Answer.UNKNOWN;
      handOffAheadInDoubt |= inOrder == Answer.UNKNOWN;
      if (inOrder == Answer.YES) {
        join(meeting);
      }
    }
    return result != null;
  }

  /** Null while more must be asked. */
  private @Nullable Order conclude() {
    long back = backwardFront();
    boolean exhausted = back == Long.MIN_VALUE;
    boolean crossed = exhausted || forwardFront() - fall > back;
    // Another service's loss matters only once a side has touched a way to it.
    boolean ignoresLoss = crossed && graph.coverage.ignoresLossSince(since);
    boolean mayLeave =
        ignoresLoss && forward.reached.records().anyMatch(it -> Recoveries.mayLeaveView(graph, it));
    boolean mayEnter =
        ignoresLoss
            && (mayLeave || !hasEndedWithNoWrite() || forward.partial)
            && backward
                .records()
                .anyMatch(
                    it -> Recoveries.mayEnterView(graph, it, earliest, since, to.clock + skew));

    // A crossing can lead to any node, so the loss of one that is not tied to these may count.
    boolean lossElsewhere =
        graph.coverage.anyNodeLacksRecords(begins, to.clock)
            && graph.coverage.mayCross(since, to.clock + skew);
    boolean lostWrite = crossings.mayHaveLostWrite() || crossings.lacksGuesses();
    boolean noLoss =
        !lostLink
            && !mayEnter
            && !graph.coverage.lacksLinks(begins, to.clock)
            && !(lossElsewhere
                && (crossings.hasReachedLoss(begins, to.clock) || lossCountsFor(to)));
    boolean nothingLost =
        noLoss
            && !mayLeave
            && !forward.partial
            && !crossings.lacksReads
            && !crossings.lacksGuesses()
            && (!(lossElsewhere || lostWrite) || hasEndedWithNoWrite());
    boolean pastHasEnded = latestEntrance() == Long.MIN_VALUE && !lostWrite;
    if (crossed && !pastHasEnded && !writes.isEmpty()) {
      edges.addAll(writes);
      writes.clear();
      return null;
    }
    List<Loss> killed =
        noLoss || lostLink || mayEnter ? List.of() : graph.coverage.onlyOwed(begins, to.clock);
    boolean mayBeWhole =
        pastIsWhole
            && (takingOver.isEmpty()
                || (!killed.isEmpty()
                    && (!exhausted || KilledHosts.hadNoneOf(graph, killed, takingOver))));
    boolean noPath =
        (exhausted && !lostWrite && (mayBeWhole || noLoss)) || (crossed && nothingLost);
    if (noPath) {
      if (elements.guess(graph, backward, links)) {
        // Only this side knows the reads that a `persists` leads to.
        persisted.reads().forEach(read -> reachForward(read, forward.reached.inOrder.get(0)));
        return null;
      }
      Doubt unlinked = crossings.sidesMayMeet();
      if (unlinked != null) {
        return Order.unknown(unlinked);
      }
      // With a loss or a refused meeting, only the backward side can show that no exit follows the
      // first event.
      boolean forwardTells = nothingLost && forwardIsSure;
      if ((crossings.mayJoinSides() || (!forwardTells && latestEntrance() != Long.MIN_VALUE))
          && crossings.guessBackward()) {
        return result;
      }
    }
    if (noPath && earliestExit() - fall > latestEntrance()) {
      if (mayPassUnmonitoredJvm(pastHasEnded)) {
        return Order.unknown(graph.coverage.doubtOfJournal(from.clock));
      }
      Doubt refused = Doubt.first(passage.doubt, stretches.doubt());
      boolean unsure = handOffInDoubt || mayHaveMissedTwin(pastHasEnded);
      if (unsure && nothingLost && asksForRestOfFuture()) {
        return null;
      }
      return unsure && !(nothingLost && hasWholeFuture())
          ? Order.unknown(Doubt.HAND_OFF)
          : refused != null ? Order.unknown(refused) : Order.NO;
    }
    if (mayEnter && !mayLeave && asksForRestOfFuture()) {
      return null;
    }
    Doubt missing =
        old && (lostLink || forward.partial) && !graph.coverage.lacksLinks(from.clock, to.clock)
            ? Doubt.EXPIRED
            : graph.coverage.idsHideHandOff(from.clock, to.clock) ? Doubt.ID : Doubt.ORDER;
    int share = nothingLost && !old ? 1 : SHARE_WHEN_IN_DOUBT;
    // Against the clocks only a fall can order the two, and the whole skew must be searched for it.
    share = from.clock > to.clock ? SHARE_AGAINST_CLOCKS : share;
    long work = forward.work + forward.reached.size() + backward.size();
    if (share == SHARE_AGAINST_CLOCKS && nothingLost && !old && isOverBudget(work, share)) {
      extended = extended || graph.mayExtendSearch();
      share = extended ? SHARE_WHEN_EXTENDED : share;
    }
    if (isOverBudget(work, share)
        || rounds > ROUNDS_MAX
        || oldRecordsAsked > OLD_RECORDS_MAX
        || (old && graph.hasAskedArchivesEnough())) {
      return Order.unknown(nothingLost ? Doubt.SEARCH : missing);
    }
    boolean mayEndWithNoWrite = noLoss && !crossings.metWrite && forwardFront() != Long.MAX_VALUE;
    return !noPath
            && !(exhausted && mayEndWithNoWrite)
            && (exhausted || (crossed && !mayBeWhole && (!noLoss || lostWrite)))
        ? Order.unknown(lostWrite && crossings.mayLearnWrite() ? Doubt.UNDECIDED : missing)
        : null;
  }

  /** Then no crossing matters, whatever was lost elsewhere. */
  private boolean hasEndedWithNoWrite() {
    return !crossings.metWrite
        && !persisted.mayLeadBack()
        && forwardFront() == Long.MAX_VALUE
        && !lossCountsFor(from);
  }

  private boolean lossCountsFor(Vertex end) {
    return graph.coverage.seenFromReached(end.node()).lacksRecords(begins, to.clock);
  }

  /** A path by exits and entrances must leave the forward side before it enters the other. */
  private long earliestExit() {
    return Math.min(forwardFront(), crossings.frontUnlinked(true));
  }

  private long latestEntrance() {
    return Math.max(backwardFront(), crossings.frontUnlinked(false));
  }

  /** Such a path would leave by a write, and come back by a recovery that no write explains. */
  private boolean mayPassUnmonitoredJvm(boolean pastHasEnded) {
    return graph.coverage.mayShareJournalSince(to.node(), from.clock)
        && ((!pastHasEnded && forward.reached.records().anyMatch(Recoveries::isWrite))
            || backward
                .records()
                .anyMatch(
                    it -> Recoveries.isUnexplained(graph, it, earliest, since, to.clock + skew)));
  }

  private boolean isOverBudget(long work, int share) {
    return work > Math.max(graph.budget / share, Math.min(graph.budget, 1000));
  }

  /**
   * A side that has ended answers alone. Sides that have only passed each other answer together.
   */
  private boolean mayHaveMissedTwin(boolean pastHasEnded) {
    long until = to.clock + skew;
    return ((pastHasEnded || forwardFront() != Long.MAX_VALUE)
            && graph.handOffs.mayMissPredecessor(backward.starts(), since, until))
        || (!pastHasEnded
            && graph.handOffs.mayMissSuccessor(forward.reached.records(), since, until));
  }

  /** Returns false if all is asked, or if too many have heard of the first event. */
  private boolean asksForRestOfFuture() {
    if (handOffAheadInDoubt
        || !forwardIsSure
        || rounds > ROUNDS_MAX
        || forward.reached.size() > OLD_RECORDS_FIRST
        || (forwardFront() == Long.MAX_VALUE && writes.isEmpty())) {
      return false;
    }
    edges.addAll(writes);
    writes.clear();
    ask(forward.front() != Long.MAX_VALUE, stops(), List.of());
    return true;
  }

  /** Whether all that follows the first event is reached, so that no other hand-off matters. */
  private boolean hasWholeFuture() {
    return earliestExit() == Long.MAX_VALUE
        && writes.isEmpty()
        && !handOffAheadInDoubt
        && !graph.handOffs.mayMissSuccessor(forward.reached.records(), since, to.clock + skew);
  }

  /** Every record that leads to the later event, and has a later clock than this, is reached. */
  private long backwardFront() {
    long front = crossings.frontAhead(false);
    for (Link link : elsewhere) {
      front = Math.max(front, link.from.record.clock);
    }
    for (Reached.Visit edge : edges) {
      front = edge.record.type.handsOver() ? front : Math.max(front, edge.record.clock);
    }
    return front;
  }

  private long forwardFront() {
    if (!forwardIsSure) {
      return earliest;
    }
    long front =
        Math.min(Math.min(forward.front(), elements.enteredAt), crossings.frontAhead(true));
    for (Reached.Visit edge : edges) {
      front = edge.record.type.handsOver() ? Math.min(front, edge.record.clock) : front;
    }
    return front;
  }

  /** Both sides grow at once, unless one is much the smaller and so likelier to end the search. */
  private void ask() {
    rounds++;
    int ahead = forward.reached.size();
    int behind = backward.size();
    long goal = crossings.mayHaveLostWrite() ? Long.MAX_VALUE / 2 : latestEntrance();
    boolean mayGoForward = forward.front() - fall <= goal;
    if (old
        && rounds <= OLD_ROUNDS_FIRST
        && askWithoutOldPast(mayGoForward, ahead <= OLD_RECORDS_FIRST + behind / 16)) {
      return;
    }
    // An event that few have heard of is the commonest violation, and following it settles that.
    // Every slice in between is asked, so over a long time the other side may well be cheaper.
    boolean near = to.clock - from.clock <= Timing.NODE_SILENT;
    if (near && !old && mayGoForward && ahead <= FEW_AHEAD && ahead < behind) {
      ask(true, stops(), List.of());
      return;
    }
    oldRecordsAsked += old ? edges.size() + Math.min(limit, elsewhere.size()) : 0;
    ask(
        mayGoForward && (ahead <= 4 * behind + 256 || elsewhere.isEmpty()),
        edges,
        !mayGoForward || behind <= 4 * ahead + 256 ? elsewhere : List.of());
  }

  /**
   * An old event either reached few actors, and then following it settles the matter, or reached a
   * busy one, which the later event's recent past soon meets. Returns false if neither is left.
   */
  private boolean askWithoutOldPast(boolean mayGoForward, boolean reachedFew) {
    List<Reached.Visit> stops = stops();
    if (reachedFew && (mayGoForward || !stops.isEmpty())) {
      ask(mayGoForward, stops, List.of());
      return true;
    }
    List<Link> recent = elsewhere.stream().filter(link -> !graph.isArchived(link.record)).toList();
    ask(false, List.of(), recent);
    return false;
  }

  private List<Reached.Visit> stops() {
    return edges.stream().filter(edge -> edge.record.type.handsOver()).toList();
  }

  /** It throws unless only the forward side waits. */
  private void ask(boolean goForward, List<Reached.Visit> someEdges, List<Link> someLinks) {
    boolean edgesAreHere =
        graph.handOffs.want(someEdges.stream().map(edge -> edge.record), since, to.clock + skew);
    edgesAreHere &= crossings.ask();
    if (goForward) {
      forward.ask();
    }
    if (!someLinks.isEmpty()) {
      // The latest links come first, since they hold the front back.
      LongArrayList ids = new LongArrayList();
      someLinks.stream()
          .sorted(Comparator.comparingLong(link -> -link.from.record.clock))
          .limit(limit)
          .forEach(link -> ids.add(link.record));
      graph.fetch(ids, Walk.ORDER, earliest, limit);
      limit = Math.min(2 * limit, LIMIT_MAX);
    }
    if (!edgesAreHere || !someLinks.isEmpty()) {
      throw NotYet.INSTANCE;
    }
  }
}
