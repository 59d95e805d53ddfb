package io.causeline.engine.past;

import io.causeline.engine.host.Situation;
import io.causeline.engine.story.BadQuery;
import io.causeline.report.Times;
import io.causeline.report.study.Period;
import io.causeline.rules.Durations;
import io.causeline.wire.Slices;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** A stretch of cluster time in microseconds, with both its ends. */
public record Window(long from, long to) {
  private static final long AHEAD_MOST = TimeUnit.DAYS.toMicros(1);

  /** Throws {@link BadQuery}. */
  public static Window of(Period period, Situation situation) {
    long now = situation.now();
    long latest = Slices.lastMicro(situation.lastWholeSlice());
    long to =
        period.lasting() != null
            ? now + length("for", period.lasting())
            : period.to() != null ? Times.micros(period.to()) : latest;
    long from =
        period.lasting() != null
            ? now
            : period.from() != null
                ? Times.micros(period.from())
                : to
                    - length(
                        "since", Objects.requireNonNullElse(period.since(), Period.SINCE_USUAL));
    if (to > now + AHEAD_MOST) {
      throw new BadQuery("live traffic is followed for a day at most");
    } else if (from > to) {
      throw new BadQuery(
          "records have come only up to " + Times.instant(to) + ", and from is later");
    }
    return new Window(Math.max(0, from), to);
  }

  private static long length(String name, String text) {
    try {
      long micros = Durations.micros(text);
      if (micros == 0) {
        throw new IllegalArgumentException("it must be above 0");
      }
      return micros;
    } catch (IllegalArgumentException e) {
      throw new BadQuery(name + ": " + e.getMessage());
    }
  }

  public Window notBefore(long time) {
    return new Window(Math.min(to, Math.max(from, time)), to);
  }

  public long micros() {
    return to - from;
  }
}
