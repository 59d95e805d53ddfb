package io.causeline.ledger.raft;

import io.causeline.ledger.View;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tells which gaps have been too long on their way. A monitor keeps its gaps out of the time that
 * {@code checkedThrough} has passed, but only as it stood when they were made.
 */
public final class LateGaps {
  /** The rest of the promised 10 seconds is for storing and reading them. */
  private static final long ON_THEIR_WAY_MICROS_MAX = 8_000_000;

  private record Passed(long at, long through) {}

  private final Deque<Passed> recent = new ArrayDeque<>();
  private long longPassed;

  /** Takes each state of the ledger. */
  public synchronized void follow(View view) {
    long through = view.promisedThrough();
    long before = recent.isEmpty() ? longPassed : recent.getLast().through();
    if (through < before) {
      // A recovery has set the ledger back.
      recent.clear();
      longPassed = 0;
    }
    if (through != before) {
      recent.add(new Passed(view.rosterTime(), through));
    }
    age(view.rosterTime());
  }

  /** Whether gaps that are right for {@code checkedThrough} up to {@code goodThrough} are late. */
  public synchronized boolean areLate(long goodThrough, long now) {
    age(now);
    return goodThrough < longPassed;
  }

  private void age(long now) {
    while (!recent.isEmpty() && now - recent.element().at() > ON_THEIR_WAY_MICROS_MAX) {
      longPassed = recent.remove().through();
    }
  }
}
