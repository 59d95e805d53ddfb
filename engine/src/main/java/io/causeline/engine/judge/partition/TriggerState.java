package io.causeline.engine.judge.partition;

import io.causeline.engine.protocol.Use;

/**
 * What has been said of a trigger that is still in its key's row. Each trigger is counted once when
 * it leaves {@link #NEW}, and once more under its verdict. A report moves it from the unchecked to
 * the violated.
 */
public enum TriggerState {
  /** It has not been judged, and may yet turn out to be no trigger. */
  NEW,
  OPEN,
  /** It lies under a gap. It is still judged, since an event that is seen may settle it. */
  UNCHECKED,
  /** It has a report, which may grow. It may also be open for other values or partners. */
  REPORTED,
  REPORTED_AND_UNCHECKED;

  /** What can happen to a trigger. */
  public enum Change {
    CONFIRMED,
    DOUBTED,
    BROKEN
  }

  private static final TriggerState[] ALL = values();

  /** By state, and then by change. */
  private static final TriggerState[][] NEXT = {
    {OPEN, UNCHECKED, REPORTED},
    {OPEN, UNCHECKED, REPORTED},
    {UNCHECKED, UNCHECKED, REPORTED_AND_UNCHECKED},
    {REPORTED, REPORTED_AND_UNCHECKED, REPORTED},
    {REPORTED_AND_UNCHECKED, REPORTED_AND_UNCHECKED, REPORTED_AND_UNCHECKED}
  };

  public static TriggerState of(long use) {
    return ALL[Use.state(use)];
  }

  public TriggerState after(Change change) {
    return NEXT[ordinal()][change.ordinal()];
  }

  public boolean hasVerdict() {
    return this != NEW && this != OPEN;
  }

  public boolean isReported() {
    return this == REPORTED || this == REPORTED_AND_UNCHECKED;
  }

  public boolean isUnderGap() {
    return this == UNCHECKED || this == REPORTED_AND_UNCHECKED;
  }
}
