package io.causeline.verifier;

/** What the log says to a question. It cannot tell within the clocks' error, for example. */
enum Answer {
  NO,
  MAYBE,
  YES;

  static Answer of(boolean truth) {
    return truth ? YES : NO;
  }

  /** Whether {@code value <= limit}, when their difference may be off by {@code tolerance}. */
  static Answer atMost(long value, long limit, long tolerance) {
    return value + tolerance <= limit ? YES : value - tolerance <= limit ? MAYBE : NO;
  }

  Answer and(Answer other) {
    return compareTo(other) < 0 ? this : other;
  }

  Answer or(Answer other) {
    return compareTo(other) > 0 ? this : other;
  }

  Answer not() {
    return this == MAYBE ? MAYBE : of(this == NO);
  }
}
