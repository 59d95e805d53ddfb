package io.causeline.report.study;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The time that a study is to read. Lengths are as rules write them, such as "2h".
 *
 * @param since how far back from its end
 * @param lasting how long from now on, in place of all the others
 */
public record Period(
    @Nullable String since,
    @Nullable Instant from,
    @Nullable Instant to,
    @Nullable String lasting) {
  public static final String SINCE_USUAL = "10m";

  public Period {
    if (lasting != null && (since != null || from != null || to != null)) {
      throw new IllegalArgumentException("for begins now, so it takes no since, from or to");
    } else if (since != null && from != null) {
      throw new IllegalArgumentException("give either since or from");
    } else if (from != null && to != null && from.isAfter(to)) {
      throw new IllegalArgumentException("from is later than to");
    }
  }

  public static Period ofLast(String since) {
    return new Period(since, null, null, null);
  }
}
