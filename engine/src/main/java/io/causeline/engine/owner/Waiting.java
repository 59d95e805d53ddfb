package io.causeline.engine.owner;

import io.causeline.engine.host.Moment;
import io.causeline.engine.host.Timing;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Lookup;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** A key whose judging waits for answers. Its moment stays as it was, so its questions do too. */
final class Waiting {
  /** Nothing checks a trigger after its late pass, whose slices must often be linked again. */
  private static final long AWAITED_LATE = 3 * Timing.PROMISE;

  final Pass pass;
  final long key;
  final Moment moment;
  final int reasons;
  Graph graph;

  /** The time of the key's first event. */
  final long since;

  /** Whose share of the time its present round takes, as in {@link Lookup#share}. */
  int share;

  /** The reasons for visits that have come up meanwhile. */
  int laterReasons;

  /** The addresses of the actors whose steps will be among those reasons. */
  final LongSet watched = new LongOpenHashSet(0);

  /** The start of the earliest loss that it has yet to be held against. */
  long unsweptFrom = Long.MAX_VALUE;

  /** How many parts of its questions have no answer yet. */
  int unanswered;

  boolean allAnswered = true;

  /** All its triggers have a gap, so it holds nothing up while it waits on for their verdicts. */
  boolean underGap;

  /** Whether the answers of this round are thrown away, for want of room. */
  boolean lacksRoom;

  Waiting(Pass pass, long key, Moment moment, int reasons, Graph graph, long since) {
    this.pass = pass;
    this.key = key;
    this.moment = moment;
    this.reasons = reasons;
    this.graph = graph;
    this.since = since;
  }

  /** Its triggers give way once this round has ended, and are judged afresh later. */
  void dropRecords() {
    graph = graph.abandon();
    lacksRoom = true;
  }

  void takeAnswers() {
    graph.answered(allAnswered);
    graph.isCrowdedOut |= lacksRoom;
    lacksRoom = false;
  }

  /** Whether it holds its partition up for too long. */
  boolean holdsUp() {
    return !underGap && moment.previousFrontier() < pass.answersOverdueBefore;
  }

  /** Whether it goes without an answer for which it has waited so long. */
  boolean givesUp(long waitedMicros) {
    boolean isPatient = pass.isCatchingUp && !pass.isClosed();
    long awaited = pass.scope.isLate && !pass.isClosed() ? AWAITED_LATE : Timing.ANSWER_AWAITED;
    return isOverdue() || (waitedMicros >= awaited && !isPatient);
  }

  /** Whether it must go without the answers that it still lacks. */
  boolean isOverdue() {
    return pass.leavesToLatePass(this) || ((underGap || holdsUp()) && !pass.mayWaitUnderGap(this));
  }
}
