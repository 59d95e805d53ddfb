package io.causeline.conformance;

import io.causeline.report.Times;
import io.causeline.verifier.Outcome.LateSpan;
import java.util.ArrayList;
import java.util.List;

/** The stretches of a long pause that simulated time passes in one step, since hours are costly. */
final class Leaps {
  private static final long PAUSE_MICROS_MIN = 150_000_000;

  /** Short windows close, and reports stop growing, before a leap begins. */
  private static final long BEFORE_MICROS = 32_000_000;

  private static final long AFTER_MICROS = 4_000_000;

  /** Batches take less than this to arrive. */
  private static final long DELAY_MICROS = 3_000_000;

  private static final long PROMISE_MICROS = 10_000_000;

  private record Leap(long from, long to) {}

  private final List<Leap> leaps = new ArrayList<>();

  /** {@code clocks} are those of all records, in rising order. */
  Leaps(long[] clocks) {
    long last = RandomRun.START_MICROS;
    for (long clock : clocks) {
      if (clock - last > PAUSE_MICROS_MIN) {
        leaps.add(new Leap(last + BEFORE_MICROS, clock - AFTER_MICROS));
      }
      last = clock;
    }
  }

  /** Where a batch ends that would have ended at this time. */
  long cut(long watermark) {
    return past(watermark, 0);
  }

  /** When the monitors take a turn that would have been at this time. */
  long turn(long time) {
    return past(time, DELAY_MICROS);
  }

  /** Whether the batches that end a leap may still be on their way, so that no node is silent. */
  boolean excusesSilence(long time) {
    return leaps.stream().anyMatch(leap -> time >= leap.from && time < leap.to + DELAY_MICROS);
  }

  /** A deadline inside a leap counts from its end. */
  boolean excuses(LateSpan late) {
    long settled = Times.micros(late.settledAt());
    return leaps.stream()
        .anyMatch(
            leap ->
                settled >= leap.from - PROMISE_MICROS
                    && settled <= leap.to
                    && Times.micros(late.seenAt()) <= leap.to + PROMISE_MICROS);
  }

  private long past(long time, long margin) {
    for (Leap leap : leaps) {
      if (time > leap.from + margin && time < leap.to) {
        return leap.to;
      }
    }
    return time;
  }
}
