package io.causeline.engine.plan;

/** Yes and no are true whatever was not seen. */
public enum Answer {
  YES,
  NO,
  UNKNOWN;

  public static Answer of(boolean truth) {
    return truth ? YES : NO;
  }

  public Answer and(Answer other) {
    return this == NO || other == NO ? NO : this == YES ? other : UNKNOWN;
  }

  public Answer or(Answer other) {
    return not().and(other.not()).not();
  }

  public Answer not() {
    return this == UNKNOWN ? UNKNOWN : of(this == NO);
  }
}
