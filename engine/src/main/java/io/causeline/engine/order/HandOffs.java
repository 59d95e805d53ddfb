package io.causeline.engine.order;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Identities;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.Homes;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says how incarnations are ordered, for every search and count. A name proves nothing. One
 * incarnation follows another if it recovered what that one wrote. It also does if that one surely
 * ended first, in the same actor system or cluster, or with the state that this one recovered.
 * Namesakes with no such evidence have an unknown order.
 *
 * <p>Its methods throw while they wait for an answer.
 */
public final class HandOffs {
  /**
   * Where an order goes with no message.
   *
   * @param others the records that it surely goes to or comes from
   * @param unsure whether there may be more
   * @param partial whether some slice could not tell
   */
  record Crossing(List<Vertex> others, boolean unsure, boolean partial) {}

  private record Overlap(long actor, long since, int earlierNode, long later) {}

  /** Looking at so many records' kinds and clocks is one unit of work. */
  private static final int GLANCES_PER_WORK = 8;

  private final Graph graph;
  private final KeyedRecords records;
  private final FreeNames names;

  HandOffs(Graph graph) {
    this.graph = graph;
    records = new KeyedRecords(graph);
    names = new FreeNames(graph);
  }

  /** Asks at once what {@link #across} needs for all these. Returns whether it is here. */
  boolean want(Stream<Vertex> edges, long from, long to) {
    List<Vertex> all = edges.toList();
    boolean namesAreHere = names.want(all.stream().filter(it -> it.type.isOfName()), from, to);
    Stream<Vertex> rest = all.stream().filter(it -> !it.type.isOfName());
    return records.want(rest.mapToLong(HandOffs::keyOf), from, to) && namesAreHere;
  }

  boolean isHere(Vertex edge, long from, long to) {
    return edge.type.isOfName()
        ? names.isHere(edge, from, to)
        : records.isHere(keyOf(edge), from, to);
  }

  private static long keyOf(Vertex edge) {
    return edge.type.mark().hasJournalState() ? edge.state() : Identities.livesKey(edge.actor);
  }

  /**
   * What follows a record that hands over, or precedes one that takes over, in this time. Finding
   * none shows nothing until {@link #mayMissPredecessor} or {@link #mayMissSuccessor} has said no.
   */
  Crossing across(Vertex edge, long from, long to) {
    if (edge.type.isOfName()) {
      return names.across(edge, from, to);
    }
    return edge.type.mark().hasJournalState()
        ? acrossJournal(edge, from, to)
        : acrossLives(edge, from, to);
  }

  /**
   * As {@link #across}, for a search that can follow many ways. Among twins no incarnation is the
   * next one, but a stop still comes before every start that is surely later.
   */
  Crossing everyWayAcross(Vertex edge, long from, long to) {
    Crossing crossing = across(edge, from, to);
    if (!edge.type.boundsIncarnation() || !crossing.unsure) {
      return crossing;
    }
    List<Vertex> others =
        edges(edge, from, to).stream()
            .filter(other -> surelyEndsBefore(edge, other) || surelyEndsBefore(other, edge))
            .toList();
    graph.spendOnPairs(others.size());
    return new Crossing(others, true, crossing.partial);
  }

  private boolean surelyEndsBefore(Vertex stop, Vertex start) {
    return stop.kind() == RecordKind.STOP
        && start.kind() == RecordKind.START
        && stop.clock < start.clock
        && !clocksMislead(stop, start)
        && shareCluster(stop.node(), stop.actor, start);
  }

  private Crossing acrossJournal(Vertex mark, long from, long to) {
    List<Vertex> marks = records.around(mark.state(), from, to);
    graph.spendOnPairs(marks.size() / GLANCES_PER_WORK);
    List<Vertex> others = new ArrayList<>();
    boolean unsure = mark.state() == Keys.UNREADABLE;
    for (Vertex other : marks) {
      if (other.type.handsOver() != mark.type.handsOver() && isWithin(other, from, to)) {
        Answer leads =
            mark.type.handsOver() ? leadsTo(mark, other, marks) : leadsTo(other, mark, marks);
        unsure |= leads == Answer.UNKNOWN;
        if (leads == Answer.YES) {
          others.add(other);
        }
      }
    }
    return new Crossing(others, unsure, records.isPartial(mark.state(), from, to));
  }

  private Answer leadsTo(Vertex source, Vertex recovery, List<Vertex> marks) {
    boolean ofOneActor =
        source.sharesHomeWith(recovery)
            || (source.namesakes() == recovery.namesakes()
                && shareCluster(source.node(), source.actor, recovery));
    return Recoveries.leadsTo(graph, source, recovery, marks, ofOneActor);
  }

  private Crossing acrossLives(Vertex edge, long from, long to) {
    boolean partial = records.isPartial(keyOf(edge), from, to);
    long skew = graph.skewSince(from);
    List<Vertex> known =
        edges(edge, from, to).stream().filter(other -> endedAt(other) >= from - skew).toList();
    boolean forward = edge.kind() == RecordKind.STOP;
    boolean unsure = overlap(known);
    Vertex nearest = null;
    for (Vertex other : known) {
      if (other.id != edge.id) {
        unsure |= clocksMislead(other, edge);
        boolean later = Vertex.BY_CLOCK.compare(other, edge) > 0;
        nearest = (forward ? later && nearest == null : !later) ? other : nearest;
      }
    }
    if (nearest == null) {
      return new Crossing(List.of(), unsure || partial, partial);
    }
    unsure |= !(forward ? continues(edge, nearest, from, to) : continues(nearest, edge, from, to));
    return new Crossing(unsure ? List.of() : List.of(nearest), unsure, partial);
  }

  /** Whether these are a stop and a later start that are known to be of one actor. */
  private boolean continues(Vertex stop, Vertex start, long from, long to) {
    if (stop.kind() != RecordKind.STOP || start.kind() != RecordKind.START) {
      return false;
    } else if (stop.sharesHomeWith(start) || shareCluster(stop.node(), stop.actor, start)) {
      return true;
    }
    List<Vertex> lives = lives(start, from, to);
    List<Vertex> left = statesLeftAt(stop, lives);
    return lives.stream()
        .filter(record -> isAtOrAfter(record, start) && record.id != start.id)
        .takeWhile(record -> record.type.mark() == Mark.RECOVERED)
        .anyMatch(
            recovery ->
                left.stream().anyMatch(state -> leadsTo(state, recovery, lives) == Answer.YES));
  }

  /** Its last event, and any snapshot that it has saved since. */
  private static List<Vertex> statesLeftAt(Vertex stop, List<Vertex> lives) {
    return lives.stream()
        .filter(other -> isAtOrAfter(stop, other) && other.id != stop.id)
        .sorted(Vertex.BY_CLOCK.reversed())
        .takeWhile(other -> other.type.mark() == Mark.LEAVING)
        .toList();
  }

  /** Whether a namesake on a node is the same entity. A cluster says nothing of a journal. */
  private boolean shareCluster(int node, long actor, Vertex later) {
    Role role = later.type.role;
    int home = Identities.home(actor, Homes.realm(role.home()));
    return role.nature() == Role.Nature.ENTITY
        && graph.coverage.shareCluster(node, home, later.node(), role.home());
  }

  /**
   * Whether one of these starts may follow what a namesake did since a time, although no stop leads
   * to it. That namesake is known by its own records, since its start may be old, lost or withheld.
   */
  boolean mayMissPredecessor(List<Vertex> starts, long from, long to) {
    long latest = starts.stream().mapToLong(start -> start.clock).max().orElse(from);
    long until = Math.min(to, latest + graph.skewSince(from));
    boolean here = want(starts.stream(), from, to);
    here &=
        records.want(
            starts.stream().mapToLong(it -> Identities.activityKey(it.actor)), from, until);
    if (!here) {
      throw NotYet.INSTANCE;
    }
    for (Vertex start : starts) {
      long key = Identities.activityKey(start.actor);
      List<Vertex> lives = lives(start, from, to);
      List<Vertex> active = records.around(key, from, until);
      graph.spendOnPairs(active.size() / GLANCES_PER_WORK);
      if (records.isPartial(key, from, until)
          || active.stream()
              .anyMatch(seen -> seen.clock >= from && mayLiveAt(seen, start, lives))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a namesake may start in this time, with no stop that leads to it from one of these
   * records. A second incarnation leaves no mark on the first.
   */
  boolean mayMissSuccessor(Stream<Vertex> reached, long from, long to) {
    List<Vertex> own =
        reached
            .filter(record -> !record.onStrand && record.type.role.outlivesIncarnations())
            .toList();
    if (!records.want(own.stream().mapToLong(it -> Identities.livesKey(it.actor)), from, to)) {
      throw NotYet.INSTANCE;
    }
    long skew = graph.skewSince(from);
    for (Vertex record : own) {
      List<Vertex> lives = lives(record, from, to);
      if (records.isPartial(Identities.livesKey(record.actor), from, to)
          || lives.stream()
              .filter(it -> it.kind() == RecordKind.START && isWithin(it, record.clock - skew, to))
              .anyMatch(start -> mayLiveAt(record, start, lives))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a record's incarnation is another's than that of a start, and is not known to have
   * stopped before it, or to have started after it. Where the clocks cannot tell, {@link #across}
   * is unsure.
   */
  private boolean mayLiveAt(Vertex record, Vertex start, List<Vertex> lives) {
    if (record.sharesHomeWith(start)) {
      return false;
    }
    graph.spendOnPairs(lives.size() / GLANCES_PER_WORK);
    return lives.stream()
        .noneMatch(
            edge ->
                edge.kind() == RecordKind.STOP
                    ? isAtOrAfter(edge, record) && edge.clock <= start.clock
                    : edge.kind() == RecordKind.START
                        && isAtOrAfter(record, edge)
                        && edge.clock > start.clock);
  }

  /** Whether an actor may have moved, about this time, in a way that gives no order. */
  boolean mayHaveMovedUnordered(Vertex record, long from, long to) {
    return records.isPartial(Identities.livesKey(record.actor), from, to)
        || edges(record, from, to).stream()
            .anyMatch(edge -> edge.kind() == RecordKind.STOP && across(edge, from, to).unsure);
  }

  /** Whether one record is, or comes before, a namesake's in one actor's own order. */
  public Answer inOrder(Vertex earlier, Vertex later) {
    if (earlier.sharesHomeWith(later)) {
      return Answer.of(earlier.id <= later.id);
    }
    long skew = graph.skewSince(Math.min(earlier.clock, later.clock));
    if (earlier.node() == later.node()
        ? earlier.id > later.id
        : earlier.clock > later.clock + skew) {
      return Answer.NO;
    }
    long from = earlier.clock - skew;
    long to = later.clock + skew;
    long stopped = Long.MAX_VALUE;
    long began = 0;
    List<Vertex> known = edges(later, from, to);
    boolean endSeen = false;
    for (Vertex edge : known) {
      if (edge.kind() == RecordKind.STOP && isAtOrAfter(edge, earlier)) {
        stopped = Math.min(stopped, edge.clock);
      } else if (edge.kind() == RecordKind.START && isAtOrAfter(later, edge)) {
        began = edge.clock;
      }
      endSeen |= isAtOrAfter(edge, earlier) && edge.id != earlier.id;
    }
    boolean oneCluster = shareCluster(earlier.node(), earlier.actor, later);
    // A node's end may have been timed by any other's clock.
    boolean ended =
        stopped < began - skewBetween(earlier, later) || endedAt(earlier) < began - skew;
    if (ended && (oneCluster || leadsByCrossings(earlier, later, from, to))) {
      return Answer.YES;
    }
    // The hand-off may have expired. Then it counts unless two incarnations ever overlapped.
    boolean expired = graph.isOld(earlier.clock) && !endSeen && !overlap(known);
    return oneCluster
            && expired
            && earlier.clock < (began != 0 ? began : later.clock) - skew
            && !mayHaveOverlapped(earlier.clock, earlier.node(), later)
        ? Answer.YES
        : Answer.UNKNOWN;
  }

  /** Goes from each incarnation's stop to the start that surely continues it. */
  private boolean leadsByCrossings(Vertex earlier, Vertex later, long from, long to) {
    Vertex at = earlier;
    for (Vertex edge : edges(later, from, to)) {
      if (edge.kind() == RecordKind.STOP && isAtOrAfter(edge, at) && !isAtOrAfter(later, at)) {
        at = across(edge, from, to).others.stream().findAny().orElse(at);
      }
    }
    return isAtOrAfter(later, at);
  }

  /**
   * Whether an entity's record is after all that it did on another node in an old time. It reads no
   * old slice, since after a deploy this is asked of every correct flow.
   */
  public boolean hasMovedSince(int node, long from, long to, Vertex later) {
    return graph.isOld(to)
        && shareCluster(node, later.actor, later)
        && to < later.clock - graph.skewSince(from)
        && !mayHaveOverlapped(from, node, later);
  }

  private boolean mayHaveOverlapped(long since, int earlierNode, Vertex later) {
    var question =
        new Question(
            Question.Kind.OVERLAP,
            Walk.OWN,
            new long[0],
            new long[] {later.namesakes(), later.id, earlierNode},
            since,
            graph.moment.frontier(),
            0);
    return graph
        .resume(new Overlap(later.actor, since, earlierNode, later.id), () -> graph.ask(question))
        .await()
        .partial;
  }

  /** The namesakes' starts and stops, and their states at either, around a time. */
  private List<Vertex> lives(Vertex record, long from, long to) {
    List<Vertex> lives = records.around(Identities.livesKey(record.actor), from, to);
    graph.spendOnPairs(lives.size() / GLANCES_PER_WORK);
    return lives;
  }

  /** Only the starts and stops, and only those within the time. */
  private List<Vertex> edges(Vertex record, long from, long to) {
    return lives(record, from, to).stream()
        .filter(edge -> edge.type.boundsIncarnation() && isWithin(edge, from, to))
        .toList();
  }

  /** A time by which the record's incarnation had ended, even if it has no stop. */
  private long endedAt(Vertex record) {
    return Math.min(graph.roster.endedAt(record.node()), graph.coverage.cutOffAt(record.node()));
  }

  /**
   * Whether the clocks of two starts or stops may not show their order. Even on one node they can
   * fall, since a stamp may have pushed the earlier incarnation's clock ahead.
   */
  private boolean clocksMislead(Vertex one, Vertex other) {
    if (one.node() != other.node()) {
      return Math.abs(one.clock - other.clock) <= skewBetween(one, other);
    }
    return one.id < other.id ? one.clock > other.clock : one.clock < other.clock;
  }

  /** How far apart the clocks of two records could be if they were simultaneous. */
  long skewBetween(Vertex one, Vertex other) {
    return graph.coverage.nodeClocks.skewBetween(
        one.id, other.id, Math.min(one.clock, other.clock));
  }

  private static boolean isWithin(Vertex record, long from, long to) {
    return record.clock >= from && record.clock <= to;
  }

  private static boolean isAtOrAfter(Vertex one, Vertex other) {
    return one.sharesHomeWith(other) && one.id >= other.id;
  }

  /** A stop comes before every later start, and a search that met twins would follow only one. */
  private boolean overlap(List<Vertex> known) {
    for (int at = 1; at < known.size(); at++) {
      Vertex edge = known.get(at);
      Vertex before = known.get(at - 1);
      boolean mayBeAlive = before.kind() == RecordKind.START && endedAt(before) >= edge.clock;
      if (!edge.sharesHomeWith(before) && (edge.kind() == RecordKind.STOP || mayBeAlive)) {
        return true;
      }
    }
    return false;
  }
}
