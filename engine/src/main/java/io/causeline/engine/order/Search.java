package io.causeline.engine.order;

import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides happened-before by searching from both ends, between the two clocks.
 *
 * <p>The sides meet on a record, or on an actor that the forward side reached no later than the
 * backward side left it. The first moves are the likely witness: the earlier event's receives, and
 * the later event's causes. "No" needs one of two proofs: nothing was lost between the clocks and
 * the sides have passed each other, or the later event's whole past since then has been seen.
 */
public final class Search {
  private static final int CAUSES_TRIED_FIRST = 64;

  /** A search that cannot end in "no" by crossing gets this share of the budget. */
  private static final int SHARE_WHEN_IN_DOUBT = 32;

  /** A foothold is met soon or not at all. */
  private static final int SHARE_WHEN_EXPIRED = 256;

  private final Graph graph;
  private final HandOffs handOffs;
  private final Coverage coverage;
  private final int budget;
  private final Side forward = new Side(1);
  private final Side backward = new Side(-1);
  private final Vertex from = new Vertex();
  private final Vertex to = new Vertex();
  private final Vertex expanding = new Vertex();
  private final Vertex offered = new Vertex();
  private final Vertex opposite = new Vertex();

  private final Passage passage;
  private boolean idInDoubt;
  private boolean pastIsWhole;
  private boolean edgeInDoubt;
  private int forwardEnd;
  private int backwardEnd;
  private int offeredVisit;
  private long work;
  private Obstacle obstacle = Obstacle.NONE;

  public Search(Graph graph, HandOffs handOffs, Coverage coverage, int budget) {
    this.graph = graph;
    this.handOffs = handOffs;
    this.coverage = coverage;
    this.budget = budget;
    passage = new Passage(graph);
  }

  /** How many records all searches so far have visited. */
  public long work() {
    return work;
  }

  /**
   * What has kept searches from an answer since the last call; the latest, if there were several.
   */
  public Obstacle takeObstacle() {
    Obstacle met = obstacle;
    obstacle = Obstacle.NONE;
    return met;
  }

  /** Whether {@code a} happened before {@code b}, by way of allowed actors and their own two. */
  public Answer before(long a, long b, @Nullable Function<Vertex, Answer> through) {
    if (Stamp.node(a) == Stamp.node(b) && a >= b) {
      return Answer.NO;
    }
    if (!graph.load(a, from) || !graph.load(b, to)) {
      return unknown(
          graph.log().isExpired(a) || graph.log().isExpired(b) ? Obstacle.EXPIRY : Obstacle.NONE);
    }
    if (from.clock > to.clock) {
      return coverage.idsHideHandOff(from.clock, to.clock) ? unknown(Obstacle.ID) : no();
    }
    begin(through);
    Answer answer =
        offer(backward, b, Side.NO_VISIT) || expand(forward) || tryCauses()
            ? Answer.YES
            : explore();
    work += forward.size() + backward.size();
    return answer;
  }

  /** The records of the path that the last search found, from its first event to its last. */
  public LongArrayList path() {
    LongArrayList path = new LongArrayList();
    forward.trace(forwardEnd, path);
    LongArrays.reverse(path.elements(), 0, path.size());
    path.size(path.size() - (path.topLong() == backward.record(backwardEnd) ? 1 : 0));
    backward.trace(backwardEnd, path);
    return path;
  }

  private void begin(@Nullable Function<Vertex, Answer> through) {
    passage.between(from, to, through);
    idInDoubt = false;
    pastIsWhole = true;
    edgeInDoubt = false;
    forward.clear();
    backward.clear();
    forward.add(from, Side.NO_VISIT);
  }

  private boolean tryCauses() {
    int visit = 0;
    long cause = to.cause;
    for (int left = CAUSES_TRIED_FIRST; left > 0 && Stamp.isRecord(cause); left--) {
      if (offer(backward, cause, visit)) {
        return true;
      }
      visit = offeredVisit;
      cause = visit == Side.NO_VISIT ? Stamp.NONE : offered.cause;
    }
    return false;
  }

  private Answer explore() {
    boolean inLog = from.clock > graph.log().horizon();
    boolean nothingLost =
        inLog
            && coverage.links(from.clock, to.clock) == Doubt.NONE
            && !coverage.hidesHandOff(from.clock, to.clock);
    int share = nothingLost ? 1 : inLog ? SHARE_WHEN_IN_DOUBT : SHARE_WHEN_EXPIRED;
    Obstacle missing =
        !inLog
            ? Obstacle.EXPIRY
            : !nothingLost && coverage.idsHideHandOff(from.clock, to.clock)
                ? Obstacle.ID
                : Obstacle.NONE;
    int limit = Math.max(budget / share, Math.min(budget, 1000));
    while (!backward.isExhausted()) {
      boolean crossed = forward.isExhausted() || forward.nextClock() > backward.nextClock();
      if (crossed && nothingLost) {
        break;
      }
      if ((crossed && inLog && !pastIsWhole) || forward.size() + backward.size() > limit) {
        return unknown(nothingLost ? Obstacle.BUDGET : missing);
      }
      if (expand(crossed || backward.size() <= forward.size() ? backward : forward)) {
        return Answer.YES;
      }
    }
    if ((nothingLost || pastIsWhole) && !edgeInDoubt) {
      return idInDoubt ? unknown(Obstacle.ID) : no();
    }
    return unknown(nothingLost ? Obstacle.HAND_OFF : missing);
  }

  private Answer no() {
    return coverage.mayCrossCloseHandOff(from.clock, to.clock)
        ? unknown(Obstacle.HAND_OFF)
        : Answer.NO;
  }

  private Answer unknown(Obstacle met) {
    obstacle = met;
    return Answer.UNKNOWN;
  }

  private boolean expand(Side side) {
    int visit = side.takeNext();
    graph.load(side.record(visit), expanding);
    return side == forward ? expandForward(visit) : expandBackward(visit);
  }

  private boolean expandForward(int visit) {
    return offerReceives(expanding, visit)
        || offer(forward, expanding.next, visit)
        || (expanding.kind == RecordKind.STOP && offerHandOff(forward, visit));
  }

  private boolean offerReceives(Vertex sender, int visit) {
    for (long child = sender.firstChild; child != Stamp.NONE; child = offered.nextSibling) {
      if (!graph.loadChild(sender, child, offered)) {
        // The rest of the list is out of reach.
        edgeInDoubt |= from.clock > graph.log().horizon();
        return false;
      }
      if (accept(forward, visit)) {
        return true;
      }
    }
    return false;
  }

  private boolean expandBackward(int visit) {
    if (expanding.kind == RecordKind.START && graph.isEntity(expanding)) {
      // An earlier incarnation may lie in whatever was lost.
      pastIsWhole = false;
      if (offerHandOff(backward, visit)) {
        return true;
      }
    }
    return offer(backward, expanding.previous, visit)
        || (expanding.causeIndex != Stamp.OWN && offer(backward, expanding.cause, visit));
  }

  private boolean offerHandOff(Side side, int visit) {
    long other = handOffs.across(expanding, from.clock);
    edgeInDoubt |= other == Stamp.UNKNOWN;
    return offer(side, other, visit);
  }

  /** Adds a record to a side, and returns whether the sides have met. */
  private boolean offer(Side side, long record, int parent) {
    offeredVisit = Side.NO_VISIT;
    if (record == Stamp.NONE) {
      return false;
    }
    if (record == Stamp.UNKNOWN || !graph.load(record, offered)) {
      boolean tooEarly =
          record != Stamp.UNKNOWN
              && graph.log().isExpired(record)
              && from.clock > graph.log().horizon();
      pastIsWhole &= side == forward || tooEarly;
      return false;
    }
    return accept(side, parent);
  }

  private boolean accept(Side side, int parent) {
    if (offered.clock < from.clock
        || offered.clock > to.clock
        || side.visitOf(offered.id) != Side.NO_VISIT) {
      return false;
    }
    Answer admitted = passage.admits(offered);
    if (admitted != Answer.YES) {
      idInDoubt |= admitted == Answer.UNKNOWN;
      return false;
    }
    offeredVisit = side.add(offered, parent);
    Side other = side == forward ? backward : forward;
    int meeting = other.visitOf(offered.id);
    if (meeting == Side.NO_VISIT && !offered.onStrand) {
      meeting = meetOnActor(other);
    }
    if (meeting != Side.NO_VISIT) {
      forwardEnd = side == forward ? offeredVisit : meeting;
      backwardEnd = side == forward ? meeting : offeredVisit;
    }
    return meeting != Side.NO_VISIT;
  }

  private int meetOnActor(Side other) {
    int visit = other.bestVisitOf(offered.actor);
    if (visit == Side.NO_VISIT) {
      return visit;
    }
    long record = other.record(visit);
    Answer inOrder;
    if (Stamp.node(record) == Stamp.node(offered.id)) {
      inOrder = Answer.of(other == forward ? record < offered.id : offered.id < record);
    } else {
      graph.load(record, opposite);
      inOrder =
          other == forward
              ? handOffs.inOrder(opposite, offered)
              : handOffs.inOrder(offered, opposite);
    }
    edgeInDoubt |= inOrder == Answer.UNKNOWN;
    return inOrder == Answer.YES ? visit : Side.NO_VISIT;
  }
}
