package io.causeline.engine.judge.partition;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Slices;
import java.util.Arrays;

/**
 * How long a partition's triggers wait for their events before their actors' steps are counted. A
 * count costs several questions, and is in vain if the event comes after all. So where hops are
 * slow, triggers wait as long as the recent events took. See journal/decisions/slow-hops.md.
 */
public final class StepWait {
  /** By the slices that they took: the events of this period. */
  private final int[] events = new int[(int) (Timing.STEPS_COUNTED_BY / Slices.MICROS)];

  private long micros = Timing.STEPS_COUNTED_AFTER;

  /** The wait of the last period, which some triggers may still have. */
  private long earlierMicros;

  private long periodEnd;

  public long micros() {
    return micros;
  }

  /** No trigger that is still waiting is older than this. */
  public long longestMicros() {
    return Math.max(micros, earlierMicros);
  }

  /** Notes that an event came this long after its trigger. */
  public void noteEvent(long delayMicros) {
    if (delayMicros >= Timing.STEPS_COUNTED_AFTER && delayMicros < Timing.STEPS_COUNTED_BY) {
      events[(int) (delayMicros / Slices.MICROS)]++;
    }
  }

  /** A checkpoint's triggers may have any wait, until all have been judged after this time. */
  public void restored(long frontier) {
    earlierMicros = Timing.STEPS_COUNTED_BY;
    periodEnd = frontier + 1;
  }

  /**
   * Call it before each slice is taken. A period ends only when every trigger that had the wait of
   * the one before has been judged again.
   *
   * @param limit the steps of a trigger that waited longer might no longer be kept
   * @param countsInVain so many events of a period may come after their trigger's wait
   */
  public void review(long frontier, long judgedThrough, long limit, int countsInVain) {
    int slices = events.length;
    int slower = 0;
    while (slices > 0 && slower + events[slices - 1] <= countsInVain) {
      slower += events[--slices];
    }
    long needed = Math.max(Timing.STEPS_COUNTED_AFTER, Math.min(limit, slices * Slices.MICROS));
    if (judgedThrough < periodEnd) {
      micros = Math.max(micros, needed);
    } else {
      earlierMicros = micros;
      micros = needed;
      periodEnd = frontier + Timing.STEPS_COUNTED_BY;
      Arrays.fill(events, 0);
    }
  }
}
