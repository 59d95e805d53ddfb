package io.causeline.rules;

import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;

/** Reads and writes lengths of time such as {@code 30s}. */
public final class Durations {
  private record Unit(TimeUnit length, List<String> names) {
    long micros() {
      return length.toMicros(1);
    }
  }

  private static final List<Unit> UNITS =
      List.of(
          new Unit(TimeUnit.DAYS, List.of("d", "day", "days")),
          new Unit(TimeUnit.HOURS, List.of("h", "hour", "hours")),
          new Unit(TimeUnit.MINUTES, List.of("m", "min", "minute", "minutes")),
          new Unit(TimeUnit.SECONDS, List.of("s", "sec", "second", "seconds")),
          new Unit(TimeUnit.MILLISECONDS, List.of("ms")),
          new Unit(TimeUnit.MICROSECONDS, List.of("us")));

  private Durations() {}

  /** Converts a time such as "30s" to microseconds, and throws as the next method does. */
  public static long micros(String time) {
    Matcher parts =
        java.util.regex.Pattern.compile("(\\d{1,20}(?:\\.\\d{1,20})?) ?([a-z]+)").matcher(time);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a time is a number and its unit, such as 30s or 2h");
    }
    return micros(parts.group(1), parts.group(2));
  }

  /**
   * Converts an amount and its unit to microseconds.
   *
   * @throws IllegalArgumentException with a message for the author
   */
  public static long micros(String amount, String unitName) {
    Unit unit =
        UNITS.stream()
            .filter(candidate -> candidate.names().contains(unitName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "unknown unit '" + unitName + "'; a time has one of us, ms, s, m, h or d"));
    BigDecimal micros = Literals.number(amount).multiply(BigDecimal.valueOf(unit.micros()));
    if (micros.compareTo(BigDecimal.valueOf(TimeUnit.DAYS.toMicros(Limits.WINDOW_DAYS))) > 0) {
      throw new IllegalArgumentException("a time is at most " + Limits.WINDOW_DAYS + " days");
    }
    if (micros.stripTrailingZeros().scale() > 0) {
      throw new IllegalArgumentException("a time must be a whole number of microseconds");
    }
    return micros.longValueExact();
  }

  /** Writes a time in the largest unit that keeps it whole. */
  static String format(long micros) {
    Unit unit = UNITS.stream().filter(u -> micros % u.micros() == 0).findFirst().orElseThrow();
    return micros / unit.micros() + unit.names().get(0);
  }
}
