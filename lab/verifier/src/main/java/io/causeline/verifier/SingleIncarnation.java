package io.causeline.verifier;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * A report of a missing event may assume that an entity did not live on a lost node while it lived
 * on another. Such a report is excused only where the log shows that it did.
 */
final class SingleIncarnation {
  private SingleIncarnation() {}

  /** Whether an entity that the clause names made a match while it also lived on another node. */
  static boolean isUntrue(Inquiry inquiry) {
    Run run = inquiry.desk.run();
    return !inquiry.plan.clause().negated()
        && inquiry.counted().stream()
            .mapToInt(event -> event)
            .filter(event -> run.life(event) != Run.NONE && run.actorKind(run.life(event)).entity())
            .anyMatch(event -> hasTwin(inquiry.desk, event));
  }

  private static boolean hasTwin(Desk desk, int event) {
    Run run = desk.run();
    int life = run.life(event);
    IntArrayList others = desk.lives().withId(run.actorId(life));
    return others
        .intStream()
        .filter(other -> run.sameActor(life, other))
        .filter(other -> run.node(run.laneFirst[other]) != run.node(event))
        .anyMatch(
            other -> outlivesStartOf(desk, life, other) && outlivesStartOf(desk, other, life));
  }

  private static boolean outlivesStartOf(Desk desk, int life, int other) {
    Run run = desk.run();
    return desk.lives().livesUntil(life) >= run.time(run.laneFirst[other]) - desk.tolerance();
  }
}
