package io.causeline.report.study;

import org.jspecify.annotations.Nullable;

/** A question about recorded traffic, which a monitor answers in its spare time. */
public sealed interface Study {
  Period period();

  /** Gives a {@link Tried}. {@code name} is only for messages. */
  record OfRules(String name, String text, Period period) implements Study {}

  /** Gives a {@link Mapped}, of all messages or of those that one message causes. */
  record OfMessages(@Nullable String start, Period period) implements Study {}

  /** Gives a {@link Suggested}: rules for the flows of a field, or with none, likely fields. */
  record OfFlows(@Nullable String key, int limit, Period period) implements Study {
    public static final int LIMIT_USUAL = 20;
    public static final int LIMIT_MOST = 100;
  }
}
