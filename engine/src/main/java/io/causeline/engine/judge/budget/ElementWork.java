package io.causeline.engine.judge.budget;

import io.causeline.engine.host.Timing;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the triggers that read many elements may take of one monitor's turn, whatever their clauses.
 * Each may be within its own budget while together they would stall the monitor. Threads share it.
 */
public final class ElementWork {
  private static final long PER_TURN = TriggerBudget.WORK_MAX * 5 / 4;

  /** While the monitor is late they get this, which is about a third of a core. */
  private static final long PER_MICROSECOND = 3;

  /** It has no limit where time is simulated, and so is never reviewed. */
  private final AtomicLong left = new AtomicLong(Long.MAX_VALUE);

  private long reviewedAt;

  public long left() {
    return left.get();
  }

  public void spend(long work) {
    if (work > 0) {
      left.addAndGet(-work);
    }
  }

  /** Call it before each turn, with how far the monitor's partitions have all been judged. */
  public void review(long now, long judged) {
    long earned =
        now - judged > Timing.GIVING_WAY
            ? Math.max(0, now - reviewedAt) * PER_MICROSECOND
            : PER_TURN;
    reviewedAt = now;
    left.set(Math.min(PER_TURN, Math.max(0, Math.min(PER_TURN, left.get())) + earned));
  }
}
