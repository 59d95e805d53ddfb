package io.causeline.engine.protocol;

import io.causeline.engine.plan.Slot;

/**
 * The word that files an event under one slot.
 *
 * <pre>
 * slot (20 bits) | a trigger's state (3) | flags (4) | records back (13) | microseconds back (24)
 * </pre>
 *
 * The two distances are for the event of a window of N steps. All of its actor's steps before the
 * last N lie at least that far back. A trigger has its actor's step in their place.
 */
public final class Use {
  /** A value is unreadable, so the event may or may not match. */
  public static final long UNSURE = 1L << 23;

  /** No event that the trigger has been held against counts for it, or may. */
  public static final long UNMATCHED = 1L << 24;

  /** The trigger is woken by its actor's next step. */
  public static final long WATCHING = 1L << 25;

  /**
   * No recorded path leads to any of its actor's steps before the last N from the cell's nearest
   * ancestor that is another actor's.
   */
  public static final long OLDER_STEPS_NOT_AFTER_PARENT = 1L << 26;

  /**
   * Earlier events of this target's slot have been let go. A target is no trigger, so it has the
   * bit that one has for watching.
   */
  public static final long THINNED = WATCHING;

  /** This start of a history may follow an end that has freed the key's earlier events. */
  public static final long FOLLOWS_END = UNMATCHED;

  /**
   * The older steps may be later than the microseconds back say. But all that led to them from
   * outside their actor's own order lies so far back.
   */
  public static final long BY_NEWS = UNMATCHED;

  private static final long SLOT_MASK = (1L << Slot.BITS) - 1;
  private static final int STATE_MASK = 7;
  private static final int RECORDS_SHIFT = 27;
  private static final long NO_STEP = -1L >>> RECORDS_SHIFT;
  private static final long RECORDS_MAX = (1 << 13) - 1;
  private static final int MICROS_SHIFT = 40;
  private static final long MICROS_MAX = (1 << 24) - 1;

  private Use() {}

  /** 0 once the use has been dropped. */
  public static int slot(long use) {
    return (int) (use & SLOT_MASK);
  }

  public static long withSlot(long use, int slot) {
    return use & ~SLOT_MASK | slot;
  }

  public static int state(long use) {
    return (int) (use >>> Slot.BITS) & STATE_MASK;
  }

  public static long slotAndState(long use) {
    return use & (SLOT_MASK | (long) STATE_MASK << Slot.BITS);
  }

  public static long withState(long use, int state) {
    return use & ~((long) STATE_MASK << Slot.BITS) | (long) state << Slot.BITS;
  }

  /** A distance that is too long is shortened, which only proves less. */
  public static long withStepsBack(long use, long records, long micros) {
    return use & (1L << RECORDS_SHIFT) - 1
        | Math.min(records, RECORDS_MAX) << RECORDS_SHIFT
        | Math.min(Math.max(0, micros), MICROS_MAX) << MICROS_SHIFT;
  }

  public static long recordsBack(long use) {
    return use >>> RECORDS_SHIFT & RECORDS_MAX;
  }

  public static long microsBack(long use) {
    return use >>> MICROS_SHIFT;
  }

  /** A step that is undecided or too high becomes unknown. */
  public static long withStep(long use, long step) {
    return use | (step < 0 ? NO_STEP : Math.min(step, NO_STEP)) << RECORDS_SHIFT;
  }

  public static long step(long use) {
    long step = use >>> RECORDS_SHIFT;
    return step == NO_STEP ? Vertex.UNKNOWN_STEP : step;
  }
}
