package io.causeline.report;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Converts cluster time, in microseconds since 1970, to and from instants. */
public final class Times {
  private Times() {}

  public static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  public static long micros(Instant instant) {
    return instant.getEpochSecond() * 1_000_000 + instant.getNano() / 1_000;
  }
}
